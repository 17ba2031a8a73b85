# Prometheus alerts for what can lose a wallet its money. docs/operating.md says what to do about
# each, and `promtool test rules alerts.test.yml` tests them. The scrape job must be called `ferro`.

groups:
  - name: ferro
    rules:
      - alert: FerroDown
        expr: up{job="ferro"} == 0 or ferro_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The node is down or catching up, so nothing looks after its saved packages.

      - alert: FerroUnhealthy
        # Whatever makes /health 503, so that no cause lacks an alert.
        expr: ferro_healthy == 0 and ferro_ready == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Wallets cannot rely on the node, and `ferro status` says why.

      - alert: FerroDeadlineNear
        # A ladder that has confirmed counts as open until it has been looked at, as after a start.
        expr: >-
          ferro_saved_nearest_deadline_blocks <= 2
          unless ignoring(state) ferro_saved_packages{state="unjudged"} > 0
        labels: { severity: page }
        annotations:
          summary: A ladder is unconfirmed and on its top rung. Blocks left, {{ $value }}.

      - alert: FerroAtRisk
        expr: ferro_saved_at_risk_deadline_blocks > 0 < +Inf
        for: 2m
        labels: { severity: page }
        annotations:
          summary: A package would not make the next block, and `listatrisk` names it. Blocks left, {{ $value }}.

      - alert: FerroDeadlineMissed
        expr: ferro_saved_missed_deadlines > 0
        labels: { severity: page }
        annotations:
          summary: Packages have missed their deadlines, and `listatrisk` names them. There are {{ $value }}.

      - alert: FerroArmedUnderPrice
        expr: ferro_armed_under_price > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: Armed records could not pay the going price, and `listatrisk` names them. There are {{ $value }}.

      - alert: FerroClosesHeld
        expr: ferro_armed_held > 0
        labels: { severity: page }
        annotations:
          summary: Armed closes are held back. Have the wallets arm their latest states again. If none that `listatrisk` names can have been revoked, call `markcomplete` with `release=true`.

      - alert: FerroFewReceipts
        expr: ferro_courier_poorly_held_packages > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: Under half of the builders hold some saved packages. At least {{ $value }}.

      - alert: FerroBuildersUnreachable
        # A courier with nothing to carry may have closed its links on purpose.
        expr: 2 * sum without (kind) (ferro_links{kind="courier_out"}) < ferro_courier_wanted_links
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: The courier has links to under half of the builders, so rescues rely on gossip.

      - alert: FerroPackagesWaiting
        expr: ferro_saved_packages{state="waiting"} > 0
        for: 15m
        labels: { severity: warn }
        annotations:
          summary: Saved packages have been out of the pool for 15 minutes. Now, {{ $value }}.

      - alert: FerroCannotSave
        expr: |
          increase(ferro_submissions_total{result="storage-failed"}[5m]) > 0
            or ignoring (result) ferro_saved_failing == 1
        labels: { severity: page }
        annotations:
          summary: The disk fails, so wallets' packages are being refused.

      - alert: FerroSavedIncomplete
        expr: ferro_saved_incomplete == 1
        labels: { severity: page }
        annotations:
          summary: Saved packages may have been lost. Restore a backup.

      - alert: FerroCannotWriteBlocks
        expr: ferro_chain_store_failing == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disk fails, so blocks cannot be written.

      - alert: FerroChainDamaged
        expr: ferro_chain_damaged == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: A block on the disk is damaged, and no peer has sent it again.

      - alert: FerroStaleTip
        expr: |
          ferro_chain_tip_age_seconds > 10 * (ferro_chain_block_interval_seconds > 0)
            and ferro_chain_height > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No block for ten intervals. Deadlines may be nearer than this node thinks.

      - alert: FerroDiskFilling
        expr: ferro_disk_left_seconds < 3 * 86400
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: Blocks like the latest will fill the disk within three days.

      - alert: FerroCertificateExpiring
        expr: ferro_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The certificate in use expires within a week.
