# Prometheus alert rules. They expect one cluster, scraped as the job "hitless".
groups:
  - name: hitless
    rules:
      - alert: HitlessControllerDown
        expr: up{job="hitless"} == 0 or hitless_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A controller is down or not ready."
          runbook: docs/runbook.md#hitlesscontrollerdown
      - alert: HitlessControllerUnfit
        expr: hitless_unfit == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unfit ({{ $labels.reason }}). See: hitless cluster status"
          runbook: docs/runbook.md#hitlesscontrollerunfit
      - alert: HitlessNoSpare
        expr: max(hitless_spare_missing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The spare controller is down, or has taken a dead one's place. See: hitless cluster status"
          runbook: docs/runbook.md#hitlessnospare
      - alert: HitlessNoMajority
        expr: sum(hitless_ready) == 0 or absent(hitless_ready)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller takes commits. Switches still forward."
          runbook: docs/runbook.md#hitlessnomajority
      - alert: HitlessClusterHeld
        expr: max(hitless_held) == 1
        labels: {severity: critical}
        annotations:
          summary: "The ledger may be behind the switches, so the cluster takes no commits. Switches still forward."
          runbook: docs/runbook.md#hitlessclusterheld
      - alert: HitlessSwitchQuarantined
        expr: max(hitless_switches_quarantined) > 0
        labels: {severity: critical}
        annotations:
          summary: "A switch has seen what the ledger has not. See: hitless switch list --quarantined"
          runbook: docs/runbook.md#hitlessswitchquarantined
      - alert: HitlessClocksDiffer
        expr: hitless_clock_skew_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The controllers' clocks differ. One that is outvoted has no shards."
          runbook: docs/runbook.md#hitlessclocksdiffer
      - alert: HitlessAgentTurnedAway
        expr: max(hitless_agents_turned_away) > 0
        labels: {severity: critical}
        annotations:
          summary: "An agent's switch is not the one that it names. See: hitless switch turned-away"
          runbook: docs/runbook.md#hitlessagentturnedaway
      - alert: HitlessRevokedCertificateInUse
        expr: increase(hitless_certificates_refused_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a revoked certificate"
          runbook: docs/runbook.md#hitlessrevokedcertificateinuse
      - alert: HitlessAlarm
        expr: increase(hitless_alarms_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A controller raised an alarm. See: hitless cluster status"
          runbook: docs/runbook.md#hitlessalarm
      - alert: HitlessCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(hitless_commit_seconds_bucket{wait="in_force"}[10m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One commit in a hundred takes over 500 ms to come into force."
          runbook: docs/runbook.md#hitlesscommitsslow
      - alert: HitlessOverloaded
        expr: sum(rate(hitless_calls_shed_total[5m]) + rate(hitless_commits_too_late_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commits are being turned away with 503."
          runbook: docs/runbook.md#hitlessoverloaded
      - alert: HitlessCallersCrowdedOut
        expr: sum by (budget) (rate(hitless_api_evictions_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Calls or connections to the API are being ended to make room for others."
          runbook: docs/runbook.md#hitlesscallerscrowdedout
      - alert: HitlessShardsKeepMoving
        expr: max(changes(hitless_epoch[30m])) > 20
        labels: {severity: warning}
        annotations:
          summary: "The epoch keeps changing."
          runbook: docs/runbook.md#hitlessshardskeepmoving
      - alert: HitlessSwitchesUnreachable
        expr: hitless_switches_reachable + hitless_switches_isolated < hitless_switches and hitless_ready == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A controller can't reach some switches."
          runbook: docs/runbook.md#hitlessswitchesunreachable
      - alert: HitlessSwitchesIsolated
        expr: max(hitless_switches_isolated) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Commits go on without {{ $value }} switches. See: hitless switch list --isolated"
          runbook: docs/runbook.md#hitlessswitchesisolated
      - alert: HitlessTooManyDarkSwitches
        expr: max(hitless_switches_beyond_isolation_limit) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too many switches are dark for all to be isolated, so commits are refused. See: hitless cluster status"
          runbook: docs/runbook.md#hitlesstoomanydarkswitches
      - alert: HitlessPathCut
        expr: hitless_switches_relayed > 0 or hitless_peers_relayed > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A controller reaches some switches or controllers only through another. See: hitless cluster status"
          runbook: docs/runbook.md#hitlesspathcut
      - alert: HitlessHubDown
        expr: hitless_halls_short_of_hubs > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A controller hears fewer than two hubs of a hall. See: hitless cluster status"
          runbook: docs/runbook.md#hitlesshubdown
      - alert: HitlessRepairsLag
        expr: hitless_repairs_queued > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Switches have differed from the ledger for half an hour."
          runbook: docs/runbook.md#hitlessrepairslag
      - alert: HitlessForeignWrites
        expr: max(increase(hitless_drifts_reported_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Something other than its agent has written to a switch."
          runbook: docs/runbook.md#hitlessforeignwrites
      - alert: HitlessLinkDown
        expr: max by (state) (hitless_links_down{state!="unproven"}) > 0 or max by (state) (min_over_time(hitless_links_down[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} links are in the state {{ $labels.state }}. See: hitless link list --down"
          runbook: docs/runbook.md#hitlesslinkdown
      - alert: HitlessPortMissing
        expr: max(hitless_edge_ports{state="missing"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A port that has attachments has no interface, and is closed. See: hitless cluster status"
          runbook: docs/runbook.md#hitlessportmissing
      - alert: HitlessPortChanged
        expr: max by (state) (hitless_edge_ports{state=~"moved|degraded|split_bond"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A port works, but is {{ $labels.state }}. See: hitless cluster status"
          runbook: docs/runbook.md#hitlessportchanged
      - alert: HitlessTrackerFull
        expr: max(hitless_full_trackers) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A tenant has as many connections as a switch tracks, and further ones fail. See: hitless cluster status"
          runbook: docs/runbook.md#hitlesstrackerfull
      - alert: HitlessDiskNearlyFull
        expr: hitless_disk_free_bytes < 2^30 or predict_linear(hitless_disk_free_bytes[6h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 1 GiB left, or will be full within a day."
          runbook: docs/runbook.md#hitlessdisknearlyfull
      - alert: HitlessBackupOld
        expr: time() - max(max_over_time(hitless_backup_fetched_timestamp_seconds[1d])) > 86400
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "No backup has been fetched from any controller for over a day."
          runbook: docs/runbook.md#hitlessbackupold
      - alert: HitlessVersionsPinned
        expr: max(hitless_pins) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A silent edge keeps old versions live."
          runbook: docs/runbook.md#hitlessversionspinned
      - alert: HitlessTableNearlyFull
        expr: max(hitless_table_use_max_ratio) > 0.95
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A switch's table of rules, attachments or versions is over 95% full."
          runbook: docs/runbook.md#hitlesstablenearlyfull
      - alert: HitlessCertificateExpiring
        expr: hitless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A controller's certificate expires within 30 days."
          runbook: docs/runbook.md#hitlesscertificateexpiring
      - alert: HitlessAgentCertificateExpiring
        expr: min(hitless_agent_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "An agent's certificate expires within 30 days."
          runbook: docs/runbook.md#hitlessagentcertificateexpiring
      - alert: HitlessHubCertificateExpiring
        expr: min(hitless_hub_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A hub's certificate expires within 30 days."
          runbook: docs/runbook.md#hitlesshubcertificateexpiring
      - alert: HitlessAuditEntriesLost
        expr: delta(hitless_audit_lost[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Audit entries could not be written."
          runbook: docs/runbook.md#hitlessauditentrieslost
      - alert: HitlessManyDenials
        expr: sum(rate(hitless_api_calls_total{outcome=~"UNAUTHENTICATED|FORBIDDEN"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Somebody keeps making calls that are denied."
          runbook: docs/runbook.md#hitlessmanydenials
