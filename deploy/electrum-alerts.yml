# Prometheus alerts for an Electrum server. `promtool test rules electrum-alerts.test.yml` tests them.
# The scrape job must be called `ferro-electrum`. alerts.yml also covers its certificate.

groups:
  - name: ferro-electrum
    rules:
      - alert: FerroElectrumDown
        expr: up{job="ferro-electrum"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The Electrum server is down, so its wallets see no cheat.

      - alert: FerroElectrumFailing
        expr: ferro_electrum_healthy == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Its {{ $labels.listener }} clients cannot rely on the server. `ferro status` says why.

      - alert: FerroElectrumBroadcastUnsaved
        expr: increase(ferro_electrum_broadcasts_total{listener="private", result="unsaved"}[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: A broadcast of your own wallet was not saved. Have it send that again.
