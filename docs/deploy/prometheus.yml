# A sample for Prometheus. Keep alerts.yml beside it, and list your own machines.
# Each must have metrics = "0.0.0.0:9470" under [node] in hosts.toml, and a firewall that lets only Prometheus in.
global:
  scrape_interval: 15s # no faster: a close record of packet rates helps traffic analysis
  evaluation_interval: 15s

rule_files: [alerts.yml]

alerting:
  alertmanagers:
    - static_configs: [{targets: ["localhost:9093"]}]

scrape_configs:
  - job_name: wick
    static_configs:
      - targets: ["auth1.example.org:9470", "relay1a.example.org:9470", "gate1.example.org:9470"]
      - targets: ["desk1.example.org:9470", "desk2.example.org:9470", "desk3.example.org:9470"]
        labels: {cell: "0"}
