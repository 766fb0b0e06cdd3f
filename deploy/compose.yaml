# A whole network on one machine, to try. One volume holds every key, so it is not for production.
#
#   docker compose -f deploy/compose.yaml up --build --detach
#   docker compose -f deploy/compose.yaml run --rm client submit 'pay 5 to Bo'
#   docker compose -f deploy/compose.yaml down --volumes
#
# The dashboard is at http://127.0.0.1:3000, and the alerts at http://127.0.0.1:9090/alerts.
name: larkspur

x-larkspur: &larkspur
  image: larkspur
  pull_policy: never
  volumes: ["network:/var/lib/larkspur"]
  environment: { LARKSPUR_COMMITTEE: net/committee.json }
  depends_on: { init: { condition: service_completed_successfully } }

x-server: &server
  <<: *larkspur
  restart: unless-stopped

services:
  init:
    image: larkspur
    build: { context: .., dockerfile: deploy/Dockerfile }
    volumes: ["network:/var/lib/larkspur"]
    entrypoint: [sh, -ec]
    command:
      - |
        test -e net/committee.json && exit
        larkspur init --dir net --hosts 'member-{m}' --ledger-host ledger --base-port 7000 \
          --set link_threads=2 --set limits.io_threads=1 --set limits.checker_threads=1
        larkspur archive mark archive
        # Prometheus is in another container.
        sed -i '/^admin_listen/ s/127[.]0[.]0[.]1/0.0.0.0/' net/member-*/member.toml

  member-0:
    <<: *server
    command: member --config net/member-0/member.toml
  member-1:
    <<: *server
    command: member --config net/member-1/member.toml
  member-2:
    <<: *server
    command: member --config net/member-2/member.toml
  member-3:
    <<: *server
    command: member --config net/member-3/member.toml
  ledger:
    <<: *server
    command: >-
      ledger --key net/ledger/ledger.key --data net/ledger/data --mirror net/ledger/data-mirror
      --listen 0.0.0.0:7000 --admin-listen 10.213.0.6:7001 --round-seconds 5
    # Its run note must outlast the container.
    volumes: ["network:/var/lib/larkspur", "ledger-note:/var/tmp"]
    networks: { default: {}, monitoring: { ipv4_address: 10.213.0.6 } }
  watcher:
    <<: *server
    command: watch --data watcher --listen 0.0.0.0:7900
  follower:
    <<: *server
    command: follower --data follower --listen 0.0.0.0:7800 --archive archive
  client:
    <<: *larkspur
    profiles: [client]
    command: status

  prometheus:
    image: prom/prometheus:v2.42.0
    volumes: ["./prometheus:/etc/prometheus:ro"]
    ports: ["127.0.0.1:9090:9090"]
    networks: [default, monitoring]
  grafana:
    image: grafana/grafana:11.3.0
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/grafana/larkspur.json
    volumes:
      - ./grafana/dashboard.json:/etc/grafana/larkspur.json:ro
      - ./grafana/datasource.yml:/etc/grafana/provisioning/datasources/prometheus.yml:ro
    ports: ["127.0.0.1:3000:3000"]

networks:
  # The ledger's admin port has no authentication, so it listens only where Prometheus is.
  monitoring:
    internal: true
    ipam: { config: [{ subnet: 10.213.0.0/29 }] }

volumes:
  network:
  ledger-note:
