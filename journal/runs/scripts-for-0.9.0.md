# The bugs' scripts, the packages and the demo, for 0.9.0

A model that wrote none of the product ran the scripts that had shown the bugs of 0.3.0 and 0.6.0, and tried the fixes that only their authors had tried. It had three cores of a full machine, mostly with two labs on them, so no time below is a measurement.
Controllers ran with the quick compiler only. "Held" means only that these runs saw nothing.

Of 143 scripts, 95 were run, and 84 of those exited with 0 at once. **48 were not run,** for lack of processor time, and only 23 ran on the final build. No control or variant was run.

| build | commit |
|---|---|
| A | `6ddb2363a`, which is 0.8.0 |
| B | `c97e99dba`, with the fix for an agent's names |
| C | `ae740cc67`, with the fix for the packages |
| D | `f6cf7cce7`, the final one |

## What was found

| what it takes | what happened | outcome |
|---|---|---|
| A controller's name gives an agent another controller's address for a moment | The agent never dialled that name again | [Fixed](../bugs/addresses-logs-and-proxies.md#an-agent-gave-a-controllers-name-up-y3s-sibling) |
| A confirmation or a block | The web page said that the tenant has no network file | [Fixed](../bugs/web-page-told-untruths.md) |
| Installing the Debian packages | They didn't make `/etc/hitless/pki`, though the manual says that they do | Fixed |
| A gateway whose prefix contains the tenant's machines | A host behind it forged an ICMP error about two of them, in 3 tries of 3 | [Open](../bugs/icmp-error-outlives-its-rule.md#what-is-left), as part of 3-T24 |
| The first use of the underlay after a restore, beside a spine without its agent | 37 of 1,721 probes were lost in 0.4 s, four of them after `IN_FORCE` | **Open, and not traced.** See below |

## Scripts that did not exit with 0

Each script that starts bare controllers was given `hitless cluster init`, as the changelog says.

| script | build and exit | why | the adapted copy |
|---|---|---|---|
| routes_of_the_lost_history (3-O3) | C, 1 | The loss above | |
| empty_cluster_replaces_the_backups | A, 2 | Emptied controllers now wait for `cluster init` | With that, it passed on B |
| rollback_binds_port_to_stranger | C, 2 | It makes its bridge again, and interfaces without an `iface-id` then count as others | With ids, it passed on C |
| late_commit_stops_rollback | C, 2 | Its commits no longer wait for the silent edge | With a silent spine, it passed on C |
| two_tenants_share_a_zone | C, 2 | It reads the zones from entries that no longer have them | It sends packets in all 600 tenants of each bridge instead, and passed on C |
| forced_start_erases_the_listeners_copy | B, 2 | The forced start rightly waited, and named the listener. The script reads that only after the force has lapsed | Not run |
| full_disk_fills_the_leaders | B, stopped after 420 s | It writes 570 MB, and builds shared its cores. It has no verdict | |
| goes_on_without (G5) | A and D, stopped after 300 and 420 s | A build shared its cores, and then the whole check, beside which making its workload took 130 s. **It has no verdict** | |
| tracked_fragments_lost | D, 1 | The known issue 3-N7, through a router with an MTU of 1,400. Its other four cases passed | |
| prepare_undo_removes_spines_in_use | D, 2 | Its file names no `subnets`, so the tenant is held back as `unknown` | With a subnet, it passed on D |
| complete_undo_forgets_new_attachments | D, 2 twice | The same | The subnet was added to a file that this script doesn't use, so it has no verdict |

**The loss after a restore.** The script's bug had lost packets for 3.3 s, until the routes went around the silent spine. That now takes 0.2 s, so this loss looks like the old one, with some lost routes not cleared. No reading showed how, and the run kept no logs.
A copy that also dumps the tables before the commit lost nothing, once on C and twice on D. That is no sign of a cure, since nothing was changed.

## Scripts that exited with 0

Each one's last sentence was read, and so was the output of those whose sentence could have another cause. older_agent_wipes_routes_and_guards now passes only because that upgrade is refused.

| folder | build | scripts |
|---|---|---|
| `growth/outside` | A | backup_behind_a_proxy, first_address_is_silent, ipv6_agent_forgets_controllers, leader_loses_large_packets, old_members_return, stalled_log_stops_commits, term_file_is_emptied, two_members_swap_addresses, unknown_name_floods_log |
| `growth/wrong-answers` | A | connection_outlives_its_rule, earlier_commit_confirms, edited_plan_is_undone |
| `growth/wrong-answers` | A and D | icmp_error_outlives_its_rule, replies_true_is_stateless, same_name_is_served |
| `growth/finds` | A | move_off_dead_switch_drops_replies, returning_endpoint_escapes_block, rollback_skips_a_change, two_files_go_around_a_block |
| `growth/users` | A | iface_id_is_called_gone, full_tracker_is_silent |
| `round/finds/losses` | A | apply_during_a_hold_says_in_force, deletion_is_never_rolled_back |
| `round/finds/losses` | B | header_id_commits_twice, keep_deletes_the_newest_backups, lone_voter_without_its_open_segment, one_disk_takes_the_audit_of_administration, two_backups_delete_each_other |
| `round/finds/ledger` | B | damaged_store_stays_ready, fast_clock_refuses_early, large_record_stops_all, removal_beside_hung_disk, removed_member_completes_the_roll |
| `round/finds/ledger` | C | slow_disks_elect_nobody, slow_link_never_catches_up, stale_links |
| `round/finds/fence` | C | link_reopens_unproven_after_reboot, lost_database_binds_by_number, many_rules_turn_tracking_off, refill_precedes_the_guard, remade_bridge_serves_host_as_link, stale_binding_leaks_next_tenant |
| `round/finds/rollout` | C | ipv6_twins_take_the_way_back, last_table_overflows_at_the_flip, last_tracked_version_drops_packets, learning_copy_enters_again, refused_rules_reached_by_underlay, silent_edge_excuses_its_link, tracked_edge_mixes_at_a_flip |
| `round/finds/operator` | C | guard_loses_its_tenant, no_warning_for_controllers, older_agent_wipes_routes_and_guards, renewal_after_a_new_authority, restore_drains_too_little, restore_drops_a_later_guard, restore_flips_onto_closed_links, upgrade_skips_a_controller, upgrade_stops_for_an_old_alarm, upgrade_takes_the_majority |
| `round/finds/clients` | C | advised_id_commits_twice, copy_undoes_a_file_from_the_api, deleted_tenants_pass_the_quota, drain_stops_a_whole_folder, empty_path_applies_the_working_folder, folder_makes_way_only_once, guard_calls_lack_id_and_deadline, repeated_folder_undoes_later_commit, rollback_after_a_drain_undoes_nothing |
| `round/finds/clients` | D | source_text_kills_controllers |
| `round/finds/networks` | D | file_goes_around_a_block, icmp_guard_misses_ipv6_prefix, learnt_mac_stalls_connections, move_back_cuts_connections, move_ignores_the_underlay, move_stalls_connections, moving_machine_unreachable_from_its_switch, one_connection_fills_the_zone, removed_rule_keeps_connection, replies_stay_dropped_after_other_rule_goes, replies_true_is_stateless, two_bridges_share_a_zone, two_moves_cut_their_connection |
| `round/finds/outside` | D | bfd_swallows_tenants_udp, move_forgets_connection |

## Scripts that were not run

| folder | scripts |
|---|---|
| `round/finds/clients` | small_file_exhausts_heap, stored_sources_hold_the_workers, web_diff_hides_changes, mixed_calls_under_faults |
| `round/finds/networks` | arp_unanswered_inside_a_prefix, group_pattern_without_warning, openings_starve_arp, trace_6_pings_with_type_8 |
| `round/finds/fabric` | adoption_breaks_old_bfd, back_ignores_arp, dead_agent_takes_detours_away, drain_ignores_pending_rollback, drain_is_safe_during_a_stall, drain_moves_tenant_onto_dead_link, half_moved_tracked_tenant_is_cut_off, icmp_guard_with_ipv6_address, modified_steering_flows_go_unseen, reboot_beside_dead_agent_stays_dark, rollback_after_drain_undoes_nothing, tenant_bfd_takes_links_down |
| `round/finds/record` | blank_spine_beside_dead_agent, commit_lands_after_time_out, dead_agent_erases_detours, drain_ignores_rollback, drain_moves_onto_dead_link, draining_waypoint_refuses_changes, refused_commit_reached_by_underlay, routes_return_to_drained_spine, newer_features_load |
| `round/finds/listed` | checker_gives_tenant_anothers_towards, checker_misses_lost_change_of_towards |
| `round/finds/outside` | move_stalls_new_connection, new_address_never_leased, old_slaac_address_stays, restart_ovs_loses_underlay, slaac_address_must_be_first, tenants_bfd_takes_links_down, kernel_fragment_store_is_shared |
| `growth/failures` | lost_controller, three_sites, drills, idle_cost, overload |
| `growth/users` | upgrade, boot_200, geneve_links, month |
| `round/finds/losses` | listeners_and_replacements_under_load |

Nor were the trials that show no bug, or the two scripts for dead switches, never_whole and dead_edge.

## Other tries on real processes

| what | build | result |
|---|---|---|
| Y2: a follower loses large packets, and then an agent | A | Held. The shards moved, an alarm named the controller, and the switch was shown as unreachable. The first run's last step failed because it had filled the table |
| Y3: three running controllers rotate their addresses | A | Commits were back after 11 s, and it showed the agent's bug. With the fix, on B, the agent was back on the direct path. In both runs some commits missed a limit of 2.5 s, which was not traced |
| Y4: all four logs stall, beside a stop, a start and an agent's upgrade. Then their readers go away | A | Held |
| Y5 and Y7 for an agent, the command line and a backup | A | Held |
| Y6: a member is added at an IPv6 address | A | No verdict. Its set-up timed out, with three labs on the cores |
| Y9: a backup through haproxy, with one controller dead | A and B | With health checks it took 4 s. Without them it was stopped after 120 s and after 70 s, though the second had fetched all of its 13 MiB by then |
| Leases, on Open vSwitch with every agent dead | B | All four ends had one. Whole links lost none of 6,075 datagrams in 30 s. A moved cable stopped within 12.8 s, also at a host that sends frames back, and worked 1 s after it and the agents were back |
| Drains (3-T99): twelve ways to get behind a spine that was called safe | B | All were refused, among them edits, a second place, a peer and rollbacks. The first run wrongly expected a last way to be safe while the underlay has routes over it |
| Adoption (3-T69, 3-T70, 3-T77), with Linux hosts | B and D | A hidden router, a gateway and fragments each held the tenant back, and none of 4,610 datagrams was lost. On B an undo onto `NORMAL` went through, rightly, since there was no second tenant. With one, on D, it was held back. One more run had left out `--accept` at the import |
| The web page in Chromium (W1 to W3, W6, W8, W9) | A | Held, beside hubs, an isolation and a restore, but for the file above. W4, W5 and W7 were seen only by `LiveWebPageIT` |
| ICMP errors (3-T24), with Linux hosts in user space | B | 39 of 42 cases held, and the other three are the gateway's. The kernel datapath and the raise were not tried |
| K12: a revoked controller runs alone from a backup, and is all that an agent with an empty disk hears | C | It was not obeyed, and a client that listed it first asked another. The first run stopped the only agent too early, so the revocation rightly had no answer |

**Still tried only by their authors and the check:** 3-T94, K30, A1's roll call, K28's line in the ledger, 3-T15, a rollback that waits for room, administrators' calls after 400,000 others, the check of sequence numbers beside another bridge, and a plan's count beside IPv6.

## The packages

On C, `dpkg` installed all five over private copies of the system's folders. The steps of [install](../../docs/install.md), [hubs](../../docs/hubs.md) and [Neutron](../../docs/neutron.md) then gave three controllers, an agent on Open vSwitch that moved to two hubs, and two ports of Neutron that pinged each other.
Each process was started by its unit's command, as its unit's user. **No systemd ran,** so the units' sandboxes are still untried, though `systemd-analyze verify` passed. The run on B had failed for the missing folder.

## The README's first command

`./hitless demo` in a fresh clone of `e46db7acd` built the product, and its Linux hosts got all 6,030 answers. **Its second half had no verdict,** and it exited with 1. Its 23 processes had three cores beside the whole check, and the lab heard nothing from a switch for over 5 s, 75 times.
All 400 commits were made. Nothing was mixed, but 28,367 of 468,672 probes were dropped. The ten that the report lists had been under way for 12 s, which is longer than the fault model covers. The others were not traced.
