# A scrape job for a cluster that uses TLS. For a local one without, keep only job_name, honor_labels and the targets.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kestrel
    honor_labels: true                # the alerts need the nodes' own group and node, whatever labels the targets have
    scheme: https
    tls_config:
      ca_file: authority.pem          # from the cluster's secrets
    authorization:
      credentials_file: kestrel.key   # the output of: kestrel key --config FILE metrics prometheus
    static_configs:
      # Each node's host, as its address gives it, and its http_port. Gateways, ledgers and feeds have one too.
      - targets: ['10.0.0.1:7416', '10.0.0.2:7417', '10.0.0.3:7418']
