# Each coordinator needs `--dashboard HOST:7403` on a private network. Replace the targets with those addresses.
global:
  scrape_interval: 30s
rule_files:
  - prometheus-rules.yml
scrape_configs:
  - job_name: swarmpipe
    static_configs:
      - targets: ["127.0.0.1:7403", "127.0.0.1:7413", "127.0.0.1:7423"]
