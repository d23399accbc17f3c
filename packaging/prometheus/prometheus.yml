# Scrapes one cluster, and loads its alert rules. /metrics needs no token.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: hitless
    scheme: https
    tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: [c1.example.net:7100, c2.example.net:7100, c3.example.net:7100]
