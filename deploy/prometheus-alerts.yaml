# Example alerting rules. docs/operations/runbook.md says what to do about each.
# lodestar_problem has the same problems as the status page and "lodestar node list".
groups:
  - name: lodestar
    rules:
      - alert: LodestarBucketsUnavailable
        expr: max by (table) (lodestar_problem{kind=~"no_leader|leader_not_ready"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Writes and lookups fail in some buckets of table {{ $labels.table }}."
      - alert: LodestarWritesRefused
        expr: max by (table) (lodestar_problem{kind="writes_refused"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Some buckets of table {{ $labels.table }} refuse writes for lack of space. Lookups work."

      - alert: LodestarWritesStalled
        expr: max by (table) (lodestar_problem{kind="writes_stalled"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some buckets of table {{ $labels.table }} cannot commit, so writes time out."

      - alert: LodestarTransactionsBlocked
        expr: max(lodestar_problem{kind="transactions_blocked"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Unfinished transactions hold rows or need an operator; see 'lodestar transaction list'."

      - alert: LodestarReplicasImpaired
        expr: max(lodestar_problem{kind=~"controller_under_replicated|disk_stalled"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A live node has a stalled disk or an unready replica of the controller, or the controller's replicas share a rack; see 'lodestar node list'."

      - alert: LodestarBucketsUnderReplicated
        expr: max by (table) (lodestar_problem{kind="under_replicated"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some buckets of table {{ $labels.table }} lack a live replica, or have too many in one rack."

      - alert: LodestarControllerUnavailable
        expr: max(lodestar_controller_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The controller has no leader, so history is not published and nothing is repaired."

      - alert: LodestarNodesDown
        expr: max(lodestar_nodes_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes send no heartbeats."

      - alert: LodestarNodeSlow
        expr: max by (node) (max_over_time(lodestar_node_slow[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is much slower than the others, and has lost its leaderships."

      - alert: LodestarBlobStoreDown
        expr: max(lodestar_problem{kind="blob_store_down"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Some nodes cannot read the blob store; 'lodestar node list' names them."

      - alert: LodestarHistoryLag
        expr: max by (table) (lodestar_problem{kind="history_lag"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The history of table {{ $labels.table }} is more than three tiering intervals behind."

      - alert: LodestarHistoryDamaged
        expr: max by (table) (lodestar_problem{kind="history_damaged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A file in the history of table {{ $labels.table }} is lost; 'lodestar audit' names it."

      - alert: LodestarCutsBlocked
        expr: max by (table) (lodestar_problem{kind="cuts_blocked"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "History finds no cut of table {{ $labels.table }}; 'lodestar node list' has the cause."

      - alert: LodestarRestoreFailing
        expr: max by (table) (lodestar_problem{kind="restore_failing"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The restore of table {{ $labels.table }} keeps failing; 'lodestar table list-restores' has the cause."

      - alert: LodestarRecoveringReplicaWaits
        expr: lodestar_replicas_recovering > 0 and lodestar_replicas_leaderless > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Replicas on {{ $labels.instance }} are recovering without a leader; 'lodestar node list' names the nodes that they wait for."

      - alert: LodestarClockWrong
        expr: abs(lodestar_clock_offset_seconds) > 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster time by {{ $value | humanizeDuration }}."

      - alert: LodestarClockUnverified
        expr: lodestar_clock_verified == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} finds no majority of clocks that agree, so its changes cannot be read by time."

      - alert: LodestarWalFull
        expr: lodestar_wal_full > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes: its WAL is at wal.max-size, or its disk is full."

      - alert: LodestarDiskSpaceLow
        expr: lodestar_disk_free_bytes / lodestar_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: LodestarAuditDifference
        expr: lodestar_audit_different > 0
        labels: {severity: critical}
        annotations:
          summary: "The index of bucket {{ $labels.bucket }} of table {{ $labels.table }} on {{ $labels.instance }} differs from history."

      - alert: LodestarAuditFailing
        expr: lodestar_audit_consecutive_failures >= 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed {{ $value }} times to audit bucket {{ $labels.bucket }} of table {{ $labels.table }}."

      - alert: LodestarAuditOverdue
        expr: lodestar_audit_age_seconds > 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} has not agreed with history for {{ $value | humanizeDuration }}."
