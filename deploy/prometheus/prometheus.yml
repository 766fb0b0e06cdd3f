# For compose.yaml. For your own machines, change the targets and keep the jobs' names.
global:
  scrape_interval: 5s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: larkspur-member
    static_configs:
      - targets: ["member-0:7300", "member-1:7301", "member-2:7302", "member-3:7303"]
  - job_name: larkspur-ledger
    static_configs:
      - targets: ["10.213.0.6:7001"]
  - job_name: larkspur-watcher
    static_configs:
      - targets: ["watcher:7900"]
  - job_name: larkspur-follower
    static_configs:
      - targets: ["follower:7800"]
