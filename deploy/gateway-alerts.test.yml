# A check without `exp_alerts` expects silence.

rule_files: [gateway-alerts.yml]

tests:
  - name: one node of three is missed after a while, and a second at once
    interval: 1m
    input_series:
      - { series: 'ferro_gateway_copies_needed', values: 2x10 }
      - { series: 'ferro_gateway_node_up{node="a"}', values: 1x10 }
      - { series: 'ferro_gateway_node_up{node="b"}', values: 1x7 0x2 }
      - { series: 'ferro_gateway_node_up{node="c"}', values: 0x10 }
      - { series: 'ferro_gateway_node_refilled{node="c"}', values: 0x10 }
    alert_rule_test:
      - { alertname: FerroCopiesMissing, eval_time: 4m }
      - alertname: FerroCopiesMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warn, node: c }
            exp_annotations:
              summary: c is down or lacks copies, so one more failure may lose packages.
      - { alertname: FerroTooFewNodes, eval_time: 7m }
      - alertname: FerroTooFewNodes
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Too few nodes are up to acknowledge a package. Up, 1.

  - name: an election is no alarm, and a group that stays without a leader is
    interval: 30s
    input_series:
      - { series: 'ferro_gateway_node_leading{node="a"}', values: 1 0x9 }
      - { series: 'ferro_gateway_node_leading{node="b"}', values: 0 0 1 1 0x6 }
    alert_rule_test:
      - { alertname: FerroNoLeader, eval_time: 1m }
      - alertname: FerroNoLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: The group has no leader, so nothing is committed and ladders wait for their deadlines.

  - name: a gateway that stays 503 is an alarm
    interval: 30s
    input_series:
      - { series: ferro_gateway_failing, values: 0 1 0 1x5 }
    alert_rule_test:
      - { alertname: FerroGatewayFailing, eval_time: 2m }
      - alertname: FerroGatewayFailing
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Wallets cannot rely on the gateway. Its /health says why.
