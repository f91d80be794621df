# Run with: promtool test rules alerts-test.yml
rule_files: [../../main/distribution/share/prometheus/alerts.yml]
tests:
  - name: A healthy cluster fires no alert
    interval: 1m
    input_series:
      - { series: 'up{job="offpay"}', values: 1+0x10 }
      - { series: 'offpay_shard_leader{shard="0",instance="a"}', values: 0+0x10 }
      - { series: 'offpay_shard_leader{shard="0",instance="b"}', values: 1+0x10 }
      - { series: 'offpay_shard_leader{shard="1"}', values: 1+0x10 }
      - { series: 'offpay_shard_leader{shard="2"}', values: 1+0x10 }
      - { series: 'offpay_shard_outbox_age_seconds{shard="2"}', values: 1+0x10 }
      - { series: 'offpay_shard_caught_up{shard="2"}', values: 1+0x10 }
      - { series: 'offpay_shard_zone_risk{shard="2"}', values: 0+0x10 }
      - { series: 'offpay_shard_live_zone_risk{shard="2"}', values: 0+0x7 1 1 1 }
      - { series: 'offpay_healing_shards{state="moving"}', values: 2+0x10 }
      - { series: 'offpay_healing_shards{state="blocked"}', values: 0+0x10 }
      - { series: 'offpay_healing_paused', values: 1+0x10 }
      - { series: 'offpay_shard_avoided{shard="2",cause="disk"}', values: 0+0x10 }
      - { series: 'offpay_gateway_spool_age_seconds', values: 5+0x10 }
      - { series: 'offpay_shard_expiry_lag_seconds{shard="2"}', values: 600+0x10 }
      - { series: 'offpay_gateway_spool_errors_total', values: 3+0x10 }
      - { series: 'offpay_gateway_upload_duration_seconds_bucket{le="0.25"}', values: 0+100x10 }
      - { series: 'offpay_gateway_upload_duration_seconds_bucket{le="0.5"}', values: 0+100x10 }
      - { series: 'offpay_gateway_upload_duration_seconds_bucket{le="+Inf"}', values: 0+100x10 }
      - { series: 'offpay_node_table_used_bytes{table="allowances"}', values: 79+0x10 }
      - { series: 'offpay_node_table_limit_bytes{table="allowances"}', values: 100+0x10 }
      - { series: 'offpay_node_allowance_refusals_total', values: 3+0x10 }
      - { series: 'offpay_disk_free_bytes', values: 26+0x10 }
      - { series: 'offpay_disk_capacity_bytes', values: 100+0x10 }
      - { series: 'offpay_gateway_key_expiry_timestamp_seconds{kind="signing"}', values: 11000000+0x10 }
      - { series: 'offpay_tls_certificate_expiry_timestamp_seconds', values: 2700000+0x10 }
      - { series: 'offpay_audit_violations{scope="full"}', values: 0+0x10 }
      - { series: 'offpay_audit_timestamp_seconds{scope="full"}', values: 0+0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: Each fault fires its alert; shard 0 loses its leader and shard 1 all replicas
    interval: 1m
    input_series:
      - { series: 'up{job="offpay"}', values: 0+0x10 }
      - { series: 'offpay_shard_leader{shard="0",instance="a"}', values: 0+0x10 }
      - { series: 'offpay_shard_leader{shard="0",instance="b"}', values: 1 stale }
      - { series: 'offpay_shard_leader{shard="1"}', values: 1 stale }
      - { series: 'offpay_shard_leader{shard="2"}', values: 1+0x10 }
      - { series: 'offpay_shard_outbox_age_seconds{shard="2"}', values: 0+60x10 }
      - { series: 'offpay_shard_caught_up{shard="2"}', values: 0+0x10 }
      - { series: 'offpay_shard_zone_risk{shard="2"}', values: 1+0x10 }
      - { series: 'offpay_shard_avoided{shard="1",instance="a",cause="disk"}', values: 1+0x10 }
      - { series: 'offpay_shard_avoided{shard="2",instance="a",cause="disk"}', values: 1+0x10 }
      - { series: 'offpay_gateway_spool_age_seconds', values: 0+60x10 }
      - { series: 'offpay_gateway_spool_errors_total', values: 3+1x10 }
      - { series: 'offpay_shard_expiry_lag_seconds{shard="2"}', values: 3300+60x10 }
      - { series: 'offpay_gateway_upload_duration_seconds_bucket{le="0.25"}', values: 0+90x10 }
      - { series: 'offpay_gateway_upload_duration_seconds_bucket{le="0.5"}', values: 0+100x10 }
      - { series: 'offpay_gateway_upload_duration_seconds_bucket{le="+Inf"}', values: 0+100x10 }
      - { series: 'offpay_shard_damaged_files{shard="2"}', values: 1+0x10 }
      - { series: 'offpay_shard_missing_bytes{shard="2"}', values: 100+0x10 }
      - { series: 'offpay_shard_missing_bytes{shard="3"}', values: 100-1x10 }
      - { series: 'offpay_shard_repairs_total{shard="2"}', values: 0 1+0x9 }
      - { series: 'offpay_document_repairs_total', values: 0 1+0x9 }
      - { series: 'offpay_node_table_used_bytes{table="allowances"}', values: 81+0x10 }
      - { series: 'offpay_node_table_limit_bytes{table="allowances"}', values: 100+0x10 }
      - { series: 'offpay_node_allowance_refusals_total', values: 3+1x10 }
      - { series: 'offpay_disk_free_bytes', values: 9+0x10 }
      - { series: 'offpay_disk_capacity_bytes', values: 100+0x10 }
      - { series: 'offpay_gateway_key_expiry_timestamp_seconds{kind="signing"}', values: 10000000+0x10 }
      - { series: 'offpay_tls_certificate_expiry_timestamp_seconds', values: 2500000+0x10 }
      - { series: 'offpay_backup_lag_seconds', values: 31+0x10 }
      - { series: 'offpay_gateway_batch_verifier_state{instance="a",state="failed"}', values: 1+0x10 }
      - { series: 'offpay_gateway_batch_verifier_state{instance="b",state="failed"}', values: 0+0x10 }
      - { series: 'offpay_gateway_batch_verifier_state{instance="b",state="active"}', values: 1+0x10 }
      - { series: 'offpay_shard_clock_gap_seconds{shard="0"}', values: 900+0x10 }
      - { series: 'offpay_shard_clock_gap_seconds{shard="1"}', values: -900+0x10 }
      - { series: 'offpay_shard_clock_gap_seconds{shard="2"}', values: 500+0x10 }
      - { series: 'offpay_audit_violations{scope="full"}', values: 2+0x10 }
      - { series: 'offpay_audit_timestamp_seconds{scope="full"}', values: -180000+0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="OffpayServerDown"}', value: 1 }
          - { labels: '{alertname="OffpayShardDependsOnZone"}', value: 1 }
          - { labels: '{alertname="OffpayShardHasNoLeader"}', value: 2 }
          - { labels: '{alertname="OffpayReplicaNotCurrent"}', value: 1 }
          - { labels: '{alertname="OffpayNodeAvoided"}', value: 1 }
          - { labels: '{alertname="OffpaySpoolAgeHigh"}', value: 1 }
          - { labels: '{alertname="OffpaySpoolErrors"}', value: 1 }
          - { labels: '{alertname="OffpayExpiryLagHigh"}', value: 1 }
          - { labels: '{alertname="OffpayTimeUnconfirmed"}', value: 1 }
          - { labels: '{alertname="OffpayClockGap"}', value: 2 }
          - { labels: '{alertname="OffpayOutboxAgeHigh"}', value: 1 }
          - { labels: '{alertname="OffpayUploadLatencyHigh"}', value: 1 }
          - { labels: '{alertname="OffpayDamageNotRepaired"}', value: 1 }
          - { labels: '{alertname="OffpayArchiveIncomplete"}', value: 1 }
          - { labels: '{alertname="OffpayDamageRepaired"}', value: 2 }
          - { labels: '{alertname="OffpayAllowanceMemoryLow"}', value: 1 }
          - { labels: '{alertname="OffpayAllowancesRefused"}', value: 1 }
          - { labels: '{alertname="OffpayDiskSpaceLow"}', value: 1 }
          - { labels: '{alertname="OffpayDiskAlmostFull"}', value: 1 }
          - { labels: '{alertname="OffpayBackupLagging"}', value: 1 }
          - { labels: '{alertname="OffpayBankKeyExpiring"}', value: 1 }
          - { labels: '{alertname="OffpayTlsCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="OffpayBatchVerificationFailed"}', value: 1 }
          - { labels: '{alertname="OffpayAuditMismatch"}', value: 1 }
          - { labels: '{alertname="OffpayAuditOverdue"}', value: 1 }

  - name: a node stays down while healing is paused or blocked
    interval: 1m
    input_series:
      - { series: 'offpay_shard_zone_risk{shard="2"}', values: 0+0x730 }
      - { series: 'offpay_shard_live_zone_risk{shard="2"}', values: 1+0x730 }
      - { series: 'offpay_healing_shards{state="blocked"}', values: 1+0x730 }
      - { series: 'offpay_healing_paused', values: 1+0x730 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"OffpayHealing.*|.*Zone"})
        eval_time: 725m
        exp_samples:
          - { labels: '{alertname="OffpayShardDependsOnZone"}', value: 1 }
          - { labels: '{alertname="OffpayHealingBlocked"}', value: 1 }
          - { labels: '{alertname="OffpayHealingPaused"}', value: 1 }

  - name: a backup follower that has stopped
    interval: 1m
    input_series:
      - { series: 'offpay_backup_lag_seconds', values: 1 1 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="OffpayBackupLagging"}', value: 1 }

  - name: A spool error before the first scrape fires its alert
    interval: 1m
    input_series:
      - { series: 'offpay_gateway_spool_errors_total', values: 1+0x3 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="OffpaySpoolErrors",alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{}', value: 1 }]

  - name: Gateways a, b and c cannot settle for an hour, until the operator stops expiry
    interval: 1m
    input_series:
      - { series: 'up{job="offpay",instance="a"}', values: 1 0+0x80 }
      - { series: 'offpay_gateway_unreachable_shards{instance="a"}', values: 0 stale }
      - { series: 'offpay_gateway_unreachable_shards{instance="b"}', values: 1+0x80 }
      - { series: 'offpay_gateway_unreachable_shards{instance="c"}', values: 0+0x80 }
      - { series: 'offpay_gateway_spool_age_seconds{instance="c"}', values: 0+60x80 }
      - { series: 'offpay_gateway_unreachable_shards{instance="healthy"}', values: 0+0x80 }
      - { series: 'up{job="offpay",instance="healthy"}', values: 1+0x80 }
      - { series: 'up{job="offpay",instance="node"}', values: 0+0x80 }
      - { series: 'offpay_shard_expiry_stopped{shard="0"}', values: 0+0x65 1+0x15 }
      - { series: 'offpay_shard_expiry_stopped{shard="1"}', values: 0+0x70 1+0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="OffpayPacketsMayExpire",alertstate="firing"})
        eval_time: 55m
        exp_samples: []
      - expr: count(ALERTS{alertname="OffpayPacketsMayExpire",alertstate="firing"})
        eval_time: 68m
        exp_samples: [{ labels: "{}", value: 3 }]
      - expr: count(ALERTS{alertname="OffpayPacketsMayExpire",alertstate="firing"})
        eval_time: 75m
        exp_samples: []

  - name: A fraud fires its alert for 15 minutes, also through a replica's restart
    interval: 1m
    input_series:
      - { series: 'offpay_shard_fraud_timestamp_seconds{shard="0",instance="a"}', values: 0 0 100 0 100+0x20 }
      - { series: 'offpay_shard_fraud_timestamp_seconds{shard="0",instance="b"}', values: 0 0 100+0x22 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="OffpayFraudDetected",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count(ALERTS{alertname="OffpayFraudDetected",alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{}', value: 1 }]
      - expr: count(ALERTS{alertname="OffpayFraudDetected",alertstate="firing"})
        eval_time: 20m
        exp_samples: []
