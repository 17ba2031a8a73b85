# A check without `exp_alerts` expects silence.

rule_files: [alerts.yml]

tests:
  - name: a quick restart is quiet, and an outage is not
    interval: 1m
    input_series:
      - { series: 'up{job="ferro"}', values: 1 0 1 0x5 }
    alert_rule_test:
      - { alertname: FerroDown, eval_time: 2m }
      - alertname: FerroDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page, job: ferro }
            exp_annotations:
              summary: The node is down or catching up, so nothing looks after its saved packages.

  - name: a builder that is cut off goes on answering
    interval: 1m
    input_series:
      - { series: 'ferro_ready', values: 1x9 }
      - { series: 'ferro_healthy', values: 0x9 }
    alert_rule_test:
      - { alertname: FerroUnhealthy, eval_time: 4m }
      - alertname: FerroUnhealthy
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Wallets cannot rely on the node, and `ferro status` says why.

  - name: a node that never catches up
    interval: 1m
    input_series:
      - { series: 'ferro_ready', values: 0x5 }
    alert_rule_test:
      - { alertname: FerroDown, eval_time: 1m }
      - alertname: FerroDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: The node is down or catching up, so nothing looks after its saved packages.

  - name: a ladder nears its deadline, and confirms
    interval: 1m
    input_series:
      - { series: 'ferro_saved_nearest_deadline_blocks', values: Inf 4 3 2 1 Inf }
    alert_rule_test:
      - { alertname: FerroDeadlineNear, eval_time: 0m }
      - { alertname: FerroDeadlineNear, eval_time: 2m }
      - alertname: FerroDeadlineNear
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: A ladder is unconfirmed and on its top rung. Blocks left, 2.
      - { alertname: FerroDeadlineNear, eval_time: 5m }

  - name: a spike leaves a justice out until its deadline, and armed ones uncovered
    interval: 1m
    input_series:
      - { series: 'ferro_saved_at_risk_deadline_blocks', values: Inf 9 Inf Inf Inf 3 2 1 0 Inf }
      - { series: 'ferro_saved_missed_deadlines', values: 0x7 1 0 }
      - { series: 'ferro_armed_under_price', values: 7x40 }
    alert_rule_test:
      - { alertname: FerroAtRisk, eval_time: 1m }
      - { alertname: FerroAtRisk, eval_time: 4m }
      - alertname: FerroAtRisk
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: A package would not make the next block, and `listatrisk` names it. Blocks left, 1.
      - { alertname: FerroDeadlineMissed, eval_time: 7m }
      - alertname: FerroDeadlineMissed
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Packages have missed their deadlines, and `listatrisk` names them. There are 1.
      - { alertname: FerroArmedUnderPrice, eval_time: 29m }
      - alertname: FerroArmedUnderPrice
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Armed records could not pay the going price, and `listatrisk` names them. There are 7.

  - name: a start has yet to see that an old ladder has confirmed
    interval: 1m
    input_series:
      - { series: 'ferro_saved_nearest_deadline_blocks', values: Inf -5 Inf }
      - { series: 'ferro_saved_packages{state="unjudged"}', values: 0 1 0 }
    alert_rule_test:
      - { alertname: FerroDeadlineNear, eval_time: 1m }

  - name: receipts on their way are quiet, and a pin at the builders is not
    interval: 1m
    input_series:
      - { series: 'ferro_courier_poorly_held_packages', values: 1 0 1 1 1 1 }
    alert_rule_test:
      - { alertname: FerroFewReceipts, eval_time: 4m }
      - alertname: FerroFewReceipts
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Under half of the builders hold some saved packages. At least 1.

  - name: a courier in use loses its links, and a cold one has none
    interval: 1m
    input_series:
      - { series: 'ferro_links{instance="used", kind="courier_out"}', values: 40 19x9 }
      - { series: 'ferro_courier_wanted_links{instance="used"}', values: 40x10 }
      - { series: 'ferro_links{instance="cold", kind="courier_out"}', values: 0x10 }
      - { series: 'ferro_courier_wanted_links{instance="cold"}', values: 0x10 }
    alert_rule_test:
      - { alertname: FerroBuildersUnreachable, eval_time: 4m }
      - alertname: FerroBuildersUnreachable
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warn, instance: used }
            exp_annotations:
              summary: The courier has links to under half of the builders, so rescues rely on gossip.

  - name: a package stays displaced
    interval: 1m
    input_series:
      - { series: 'ferro_saved_packages{state="waiting"}', values: 0 3x20 }
      - { series: 'ferro_saved_packages{state="pooled"}', values: 9x21 }
    alert_rule_test:
      - { alertname: FerroPackagesWaiting, eval_time: 15m }
      - alertname: FerroPackagesWaiting
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warn, state: waiting }
            exp_annotations:
              summary: Saved packages have been out of the pool for 15 minutes. Now, 3.

  - name: one package cannot be saved
    interval: 1m
    input_series:
      - { series: 'ferro_submissions_total{result="storage-failed"}', values: 0 0 1x10 }
      - { series: 'ferro_submissions_total{result="dust"}', values: 0+5x12 }
    alert_rule_test:
      - { alertname: FerroCannotSave, eval_time: 1m }
      - alertname: FerroCannotSave
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page, result: storage-failed }
            exp_annotations:
              summary: The disk fails, so wallets' packages are being refused.
      - { alertname: FerroCannotSave, eval_time: 9m }

  - name: saved packages may be lost
    interval: 1m
    input_series:
      - { series: 'ferro_saved_incomplete', values: 0 1 0 }
    alert_rule_test:
      - alertname: FerroSavedIncomplete
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Saved packages may have been lost. Restore a backup.
      - { alertname: FerroSavedIncomplete, eval_time: 2m }

  - name: a restore holds closes back until they are released
    interval: 1m
    input_series:
      - { series: 'ferro_armed_held', values: 0 2 0 }
    alert_rule_test:
      - alertname: FerroClosesHeld
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Armed closes are held back. Have the wallets arm their latest states again. If none that `listatrisk` names can have been revoked, call `markcomplete` with `release=true`.
      - { alertname: FerroClosesHeld, eval_time: 2m }

  - name: blocks cannot be written
    interval: 1m
    input_series:
      - { series: 'ferro_chain_store_failing', values: 0 1 1 }
    alert_rule_test:
      - { alertname: FerroCannotWriteBlocks, eval_time: 1m }
      - alertname: FerroCannotWriteBlocks
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: The disk fails, so blocks cannot be written.

  - name: a damaged block does not come again
    interval: 1m
    input_series:
      - { series: 'ferro_chain_damaged', values: 0 1x6 }
    alert_rule_test:
      - { alertname: FerroChainDamaged, eval_time: 5m }
      - alertname: FerroChainDamaged
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: A block on the disk is damaged, and no peer has sent it again.

  - name: blocks stop, which matters only where they are due
    interval: 1m
    input_series:
      - { series: 'ferro_chain_tip_age_seconds{instance="timed"}', values: 0 0 0+60x20 }
      - { series: 'ferro_chain_block_interval_seconds{instance="timed"}', values: 60x22 }
      - { series: 'ferro_chain_height{instance="timed"}', values: 3x22 }
      - { series: 'ferro_chain_tip_age_seconds{instance="on-request"}', values: 0+60x22 }
      - { series: 'ferro_chain_block_interval_seconds{instance="on-request"}', values: 0x22 }
      - { series: 'ferro_chain_height{instance="on-request"}', values: 3x22 }
    alert_rule_test:
      - { alertname: FerroStaleTip, eval_time: 12m }
      - alertname: FerroStaleTip
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: page, instance: timed }
            exp_annotations:
              summary: No block for ten intervals. Deadlines may be nearer than this node thinks.

  - name: a disk and a certificate that run out
    interval: 1m
    input_series:
      - { series: 'ferro_disk_left_seconds', values: 900000 200000x60 }
      - { series: 'ferro_certificate_expiry_timestamp_seconds', values: 606000x60 }
    alert_rule_test:
      - { alertname: FerroDiskFilling, eval_time: 10m }
      - { alertname: FerroCertificateExpiring, eval_time: 10m }
      - alertname: FerroDiskFilling
        eval_time: 50m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Blocks like the latest will fill the disk within three days.
      - alertname: FerroCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: The certificate in use expires within a week.
