# Unit tests of the alerting rules: promtool test rules prometheus-alerts.test.yaml
rule_files: [prometheus-alerts.yaml]
tests:
  # The cluster is healthy for 20 minutes, and then every signal is unhealthy.
  - interval: 1m
    input_series:
      - {series: 'lodestar_problem{table="stock",kind="no_leader"}', values: _x21 1x20}
      - {series: 'lodestar_problem{table="stock",kind="writes_refused"}', values: _x21 1x20}
      - {series: 'lodestar_problem{table="stock",kind="under_replicated"}', values: _x21 1x20}
      - {series: lodestar_controller_leader, values: 1x20 0x20}
      - {series: lodestar_nodes_down, values: 0x20 1x20}
      - {series: 'lodestar_node_slow{node="2"}', values: 0x20 1x20}
      - {series: 'lodestar_problem{table="stock",kind="history_lag"}', values: _x21 1x20}
      - {series: 'lodestar_problem{table="stock",kind="history_damaged"}', values: _x21 1x20}
      - {series: 'lodestar_problem{kind="blob_store_down"}', values: 0x20 1x20}
      - {series: 'lodestar_problem{table="stock",kind="writes_stalled"}', values: _x21 1x20}
      - {series: 'lodestar_problem{kind="disk_stalled"}', values: _x21 1x20}
      - {series: 'lodestar_problem{table="stock",kind="restore_failing"}', values: _x21 1x20}
      - {series: 'lodestar_problem{table="stock",kind="cuts_blocked"}', values: _x21 1x20}
      - {series: 'lodestar_problem{kind="transactions_blocked"}', values: 0x20 1x20}
      - {series: lodestar_replicas_recovering, values: 0x20 4x20}
      - {series: lodestar_replicas_leaderless, values: 0x20 4x20}
      - {series: lodestar_clock_offset_seconds, values: 0.01x20 -30x20}
      - {series: lodestar_clock_verified, values: 1x20 0x20}
      - {series: lodestar_wal_full, values: 0x20 1x20}
      - {series: lodestar_disk_free_bytes, values: 50x20 10x20}
      - {series: lodestar_disk_total_bytes, values: 100x41}
      - {series: 'lodestar_audit_different{instance="node2",table="stock",bucket="7"}', values: 0x20 1x20}
      - {series: 'lodestar_audit_different{instance="node3",table="stock",bucket="7"}', values: 0x41}
      - {series: 'lodestar_audit_consecutive_failures{table="stock",bucket="7"}', values: 3x20 4x20}
      - {series: lodestar_audit_age_seconds, values: 1300000x20 2700000x20}
    alert_rule_test:
      - eval_time: 21m
        alertname: LodestarAuditDifference
        exp_alerts:
          - exp_labels: {severity: critical, instance: node2, table: stock, bucket: "7"}
            exp_annotations: {summary: The index of bucket 7 of table stock on node2 differs from history.}
    promql_expr_test:
      - {eval_time: 20m, expr: ALERTS, exp_samples: []}
      - eval_time: 40m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="LodestarBucketsUnavailable"}', value: 1}
          - {labels: '{alertname="LodestarBucketsUnderReplicated"}', value: 1}
          - {labels: '{alertname="LodestarControllerUnavailable"}', value: 1}
          - {labels: '{alertname="LodestarNodesDown"}', value: 1}
          - {labels: '{alertname="LodestarNodeSlow"}', value: 1}
          - {labels: '{alertname="LodestarBlobStoreDown"}', value: 1}
          - {labels: '{alertname="LodestarHistoryLag"}', value: 1}
          - {labels: '{alertname="LodestarHistoryDamaged"}', value: 1}
          - {labels: '{alertname="LodestarCutsBlocked"}', value: 1}
          - {labels: '{alertname="LodestarRestoreFailing"}', value: 1}
          - {labels: '{alertname="LodestarRecoveringReplicaWaits"}', value: 1}
          - {labels: '{alertname="LodestarClockWrong"}', value: 1}
          - {labels: '{alertname="LodestarClockUnverified"}', value: 1}
          - {labels: '{alertname="LodestarWritesRefused"}', value: 1}
          - {labels: '{alertname="LodestarWritesStalled"}', value: 1}
          - {labels: '{alertname="LodestarReplicasImpaired"}', value: 1}
          - {labels: '{alertname="LodestarTransactionsBlocked"}', value: 1}
          - {labels: '{alertname="LodestarWalFull"}', value: 1}
          - {labels: '{alertname="LodestarDiskSpaceLow"}', value: 1}
          - {labels: '{alertname="LodestarAuditDifference"}', value: 1}
          - {labels: '{alertname="LodestarAuditFailing"}', value: 1}
          - {labels: '{alertname="LodestarAuditOverdue"}', value: 1}
