# A check without `exp_alerts` expects silence.

rule_files: [electrum-alerts.yml]

tests:
  - name: a restart is no alarm, and a server that stays down or failing is
    interval: 30s
    input_series:
      - { series: 'up{job="ferro-electrum"}', values: 1 0 1x8 0x9 }
      - { series: 'ferro_electrum_healthy{listener="public"}', values: 1 0 0 1x2 0x14 }
    alert_rule_test:
      - { alertname: FerroElectrumDown, eval_time: 2m }
      - { alertname: FerroElectrumFailing, eval_time: 3m }
      - alertname: FerroElectrumDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page, job: ferro-electrum }
            exp_annotations: { summary: "The Electrum server is down, so its wallets see no cheat." }
      - alertname: FerroElectrumFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page, listener: public }
            exp_annotations: { summary: "Its public clients cannot rely on the server. `ferro status` says why." }

  - name: only the operator's own lost broadcast pages at once
    interval: 1m
    input_series:
      - { series: 'ferro_electrum_broadcasts_total{listener="public", result="unsaved"}', values: 0+9x9 }
      - { series: 'ferro_electrum_broadcasts_total{listener="private", result="unsaved"}', values: 0x5 1x3 }
    alert_rule_test:
      - { alertname: FerroElectrumBroadcastUnsaved, eval_time: 5m }
      - alertname: FerroElectrumBroadcastUnsaved
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page, listener: private, result: unsaved }
            exp_annotations: { summary: A broadcast of your own wallet was not saved. Have it send that again. }
