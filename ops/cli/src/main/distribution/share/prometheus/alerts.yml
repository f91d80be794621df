# Prometheus alert rules for one cluster that is scraped as the job "offpay". See docs/operation/monitoring.md.
groups:
  - name: offpay
    rules:
      - alert: OffpayServerDown
        expr: up{job="offpay"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: OffpayShardHasNoLeader
        # The range keeps a shard visible when all of its nodes are down.
        expr: count by (shard) (last_over_time(offpay_shard_leader[1d])) unless max by (shard) (offpay_shard_leader) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its payments do not settle."

      - alert: OffpayReplicaNotCurrent
        expr: offpay_shard_caught_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The replica of shard {{ $labels.shard }} on {{ $labels.instance }} has not caught up."

      - alert: OffpayShardDependsOnZone
        expr: max by (shard) (offpay_shard_zone_risk) == 1 or max by (shard) (offpay_shard_live_zone_risk) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The loss of one zone would stop shard {{ $labels.shard }}. 'offpay status' names the zone."

      - alert: OffpayHealingBlocked
        expr: max(offpay_healing_shards{state="blocked"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No node can take the failed replicas of {{ $value }} shards. 'offpay status' says why."

      - alert: OffpayHealingPaused
        # The range bridges a change of shard 0's leader.
        expr: max(max_over_time(offpay_healing_paused[5m])) == 1
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "Healing has been paused for 12 hours. Run 'offpay healing resume'."

      - alert: OffpayNodeAvoided
        # The range bridges the returns of a node whose fault comes and goes.
        expr: max by (instance, cause) (avg_over_time(offpay_shard_avoided[2m])) > 0.25
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is avoided as leader. Cause: {{ $labels.cause }}."

      - alert: OffpaySpoolAgeHigh
        expr: offpay_gateway_spool_age_seconds > 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has held a packet for {{ $value | humanizeDuration }}."

      - alert: OffpaySpoolErrors
        # increase() alone would miss errors before the first scrape.
        expr: >
          increase(offpay_gateway_spool_errors_total[5m]) > 0
          or (offpay_gateway_spool_errors_total > 0 unless offpay_gateway_spool_errors_total offset 5m)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write or read its spool."

      - alert: OffpayPacketsMayExpire
        # A gateway that is down, cut off, or unable to settle its spool.
        expr: >
          max by (instance) (
            (last_over_time(offpay_gateway_unreachable_shards[30d]) and on (instance) up{job="offpay"} == 0)
            or offpay_gateway_unreachable_shards > 0
            or offpay_gateway_spool_age_seconds > 30
          ) unless on () min(offpay_shard_expiry_stopped) == 1
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "Packets on {{ $labels.instance }} expire if it does not settle them within the expiry margin. Repair it, or run 'offpay expiry stop'."

      - alert: OffpayExpiryLagHigh
        expr: max by (shard) (offpay_shard_expiry_lag_seconds and offpay_shard_leader == 1) > 3600
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} returns escrow {{ $value | humanizeDuration }} late. See 'offpay expiry show'."

      - alert: OffpayTimeUnconfirmed
        expr: offpay_shard_clock_gap_seconds > 60 <= 600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} ahead of the confirmed time of shard {{ $labels.shard }}. Correct it, or run 'offpay expiry advance'."

      - alert: OffpayClockGap
        expr: abs(offpay_shard_clock_gap_seconds) > 600
        labels: { severity: critical }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the confirmed time of shard {{ $labels.shard }} by {{ $value | humanizeDuration }}."

      - alert: OffpayOutboxAgeHigh
        expr: offpay_shard_outbox_age_seconds > 30 and offpay_shard_leader == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has held a credit for {{ $value | humanizeDuration }}."

      - alert: OffpayUploadLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(offpay_gateway_upload_duration_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 latency of uploads is {{ $value | humanizeDuration }}."

      - alert: OffpayConnectionLimitReached
        expr: rate(offpay_gateway_connections_dropped_total{reason=~".*_limit"}[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} closes {{ $value | humanize }} {{ $labels.listener }} connections a second at its {{ $labels.reason }}."

      - alert: OffpayHandshakesSaturated
        expr: rate(offpay_gateway_connections_dropped_total{reason="overload"}[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} new {{ $labels.listener }} connections a second for lack of CPU."

      - alert: OffpayDamageNotRepaired
        expr: offpay_shard_damaged_files > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged files of shard {{ $labels.shard }}, and has not repaired them yet."

      - alert: OffpayArchiveIncomplete
        expr: offpay_shard_missing_bytes > 0 and offpay_shard_missing_bytes >= offpay_shard_missing_bytes offset 5m
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks archive segments of shard {{ $labels.shard }}, and is fetching none."

      - alert: OffpayDamageRepaired
        # Not increase(), which would miss a repair before the first scrape. A restart ends the alert.
        expr: offpay_shard_repairs_total > 0 or offpay_document_repairs_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has repaired a damaged file. Its disk may be failing."

      - alert: OffpayAllowanceMemoryLow
        expr: offpay_node_table_used_bytes{table="allowances"} / offpay_node_table_limit_bytes > 0.8
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory for live allowances."

      - alert: OffpayAllowancesRefused
        expr: increase(offpay_node_allowance_refusals_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses new allowances, because a node of the shard has no memory for them."

      - alert: OffpayDiskSpaceLow
        expr: offpay_disk_free_bytes / offpay_disk_capacity_bytes < 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: OffpayDiskAlmostFull
        expr: offpay_disk_free_bytes / offpay_disk_capacity_bytes < 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: OffpayBackupLagging
        # The range keeps a follower visible while it is down.
        expr: min(offpay_backup_lag_seconds) > 30 or (count(last_over_time(offpay_backup_lag_seconds[7d])) unless count(offpay_backup_lag_seconds))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The backup follower is behind or down, so losing the cluster would lose receipts."

      - alert: OffpayBankKeyExpiring
        # Allowances are refused once their upload deadline, by default up to 60 days away, is after the expiry.
        expr: min by (kind) (offpay_gateway_key_expiry_timestamp_seconds) - time() < 120 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.kind }} key expires in {{ $value | humanizeDuration }}."

      - alert: OffpayTlsCertificateExpiring
        expr: offpay_tls_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: OffpayBatchVerificationFailed
        expr: offpay_node_batch_verifier_state{state="failed"} == 1 or offpay_gateway_batch_verifier_state{state="failed"} == 1
        labels: { severity: critical }
        annotations:
          summary: "Batch verification failed a check on {{ $labels.instance }} and is off."

      - alert: OffpayFraudDetected
        # A time survives restarts, unlike the increase of a counter. abs() ends an alert of clocks that were ahead.
        expr: abs(time() - max by (shard) (offpay_shard_fraud_timestamp_seconds > 0)) < 15 * 60
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} has rejected a double spend or overspend, and blocked its payer."

      - alert: OffpayAuditMismatch
        expr: max by (scope) (offpay_audit_violations) > 0
        labels: { severity: critical }
        annotations:
          summary: "The last {{ $labels.scope }} audit found {{ $value }} violations."

      - alert: OffpayAuditOverdue
        expr: time() - max(offpay_audit_timestamp_seconds) > 2 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No audit was recorded in the last 2 days."
