# Paths are relative to this file. docs/dashboard.md shows how to create ca.crt and monitor.token.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: splittune
    scheme: https
    tls_config:
      ca_file: ca.crt
      server_name: pool.splittune.internal
    authorization:
      credentials_file: monitor.token
    static_configs:
      # Every server reports the whole pool. One target per zone is enough.
      - targets: ["server-0.example:8443", "server-1.example:8443", "server-2.example:8443"]
