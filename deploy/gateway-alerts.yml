# Prometheus alerts for a gateway. docs/replication.md says what to do about each, and
# `promtool test rules gateway-alerts.test.yml` tests them. The scrape job must be called `ferro-gateway`.

groups:
  - name: ferro-gateway
    rules:
      - alert: FerroGatewayDown
        expr: up{job="ferro-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The gateway is down, so its wallet can submit nothing.

      - alert: FerroTooFewNodes
        expr: sum without (node) (ferro_gateway_node_up) < ferro_gateway_copies_needed
        labels: { severity: page }
        annotations:
          summary: Too few nodes are up to acknowledge a package. Up, {{ $value }}.

      - alert: FerroNoLeader
        expr: sum without (node) (ferro_gateway_node_leading) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The group has no leader, so nothing is committed and ladders wait for their deadlines.

      - alert: FerroGatewayFailing
        expr: ferro_gateway_failing == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Wallets cannot rely on the gateway. Its /health says why.

      - alert: FerroCopiesMissing
        expr: ferro_gateway_node_refilled == 0 or ferro_gateway_missing_copies > 0
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.node }} is down or lacks copies, so one more failure may lose packages."
