# Alert rules for Prometheus. alerts_test.yml shows that each fires, and when it does not.
# A cluster is a job with "keelson" in its name. Where discovery gives each target a label "namespace", as in Kubernetes,
# Prometheus renames Keelson's own to "exported_namespace".
groups:
  - name: keelson-cluster
    rules:
      - alert: KeelsonNodeDown
        expr: up{job=~".*keelson.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#keelsonnodedown

      # The other nodes miss one that has no target, or whose job has another name.
      - alert: KeelsonNodesMissing
        expr: max by (job, cluster_id) (keelson_nodes) - count by (job, cluster_id) (keelson_node_info) > 0 unless on (job) up{job=~".*keelson.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of cluster {{ $labels.cluster_id }} send no metrics"
          runbook: docs/monitoring.md#keelsonnodesmissing

      # A node that is down has no series, so the other alerts are blind to what only such nodes hold.
      - alert: KeelsonClusterDown
        expr: max by (job) (up{job=~".*keelson.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.job }} answers"
          runbook: docs/monitoring.md#keelsonclusterdown

      - alert: KeelsonPartitionsMissing
        expr: max by (job) (keelson_partitions) - (count by (job) (max by (job, partition) (keelson_replica_leads)) or 0 * max by (job) (keelson_partitions)) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no replica on a node that answers"
          runbook: docs/monitoring.md#keelsonpartitionsmissing

      - alert: KeelsonNodeNotReady
        expr: keelson_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not joined, has not caught up, or has a stopped replica"
          runbook: docs/monitoring.md#keelsonnodenotready

      - alert: KeelsonTwoHistories
        expr: keelson_layout_diverged == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has met a node with another history of the cluster"
          runbook: docs/monitoring.md#keelsontwohistories

      - alert: KeelsonNoLeader
        expr: max by (job, partition) (keelson_replica_leads) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} has no leader"
          runbook: docs/monitoring.md#keelsonnoleader

      - alert: KeelsonAwaitingNode
        expr: count_values by (job) ("node", keelson_replica_awaited_node > 0 and on (job, partition) max by (job, partition) (keelson_replica_leads) == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas cannot go on after a reboot without hearing from node {{ $labels.node }}: start it, or see `keelson cluster vouch --all`"
          runbook: docs/monitoring.md#keelsonawaitingnode

      - alert: KeelsonLeaderFlapping
        expr: max by (job, partition) (changes(keelson_replica_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} keeps electing leaders"
          runbook: docs/monitoring.md#keelsonleaderflapping

      - alert: KeelsonReplicaQuarantined
        expr: keelson_replica_quarantined_entry > 0
        labels: {severity: critical}
        annotations:
          summary: 'Entry {{ printf "%.0f" $value }} of partition {{ $labels.partition }} has killed {{ $labels.instance }} twice'
          runbook: docs/monitoring.md#keelsonreplicaquarantined

      - alert: KeelsonLinkCut
        expr: keelson_link_cut == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches node {{ $labels.peer }} only through another node"
          runbook: docs/monitoring.md#keelsonlinkcut

      - alert: KeelsonNodeAiling
        expr: max by (job, instance, kind) (keelson_replica_ailing) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much worse off than its peers: {{ $labels.kind }}"
          runbook: docs/monitoring.md#keelsonnodeailing

      - alert: KeelsonReplicaTroubled
        expr: keelson_replica_troubled == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The replica of partition {{ $labels.partition }} on {{ $labels.instance }} is not in full service"
          runbook: docs/monitoring.md#keelsonreplicatroubled

      - alert: KeelsonReplicaFailed
        expr: increase(keelson_replica_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The replica of partition {{ $labels.partition }} on {{ $labels.instance }} has stopped by itself"
          runbook: docs/monitoring.md#keelsonreplicafailed

      - alert: KeelsonReplicaDamaged
        expr: keelson_replica_damaged == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The replica of partition {{ $labels.partition }} on {{ $labels.instance }} is damaged, and cannot be rebuilt yet"
          runbook: docs/monitoring.md#keelsonreplicadamaged

      - alert: KeelsonScrubOld
        expr: keelson_scrub_age_seconds > 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The replica of partition {{ $labels.partition }} on {{ $labels.instance }} has not passed a scrub for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#keelsonscrubold

      - alert: KeelsonDiskFailed
        expr: keelson_disk_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has failed"
          runbook: docs/monitoring.md#keelsondiskfailed

      - alert: KeelsonReplicasDisagree
        expr: max by (job, partition) (keelson_replica_mismatch + increase(keelson_replica_mismatches_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The replicas of partition {{ $labels.partition }} hold different states"
          runbook: docs/monitoring.md#keelsonreplicasdisagree

      - alert: KeelsonFollowerLagging
        expr: max by (job, partition, peer) (keelson_follower_lag_entries) > 5000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.peer }} is {{ $value }} entries behind in partition {{ $labels.partition }}"
          runbook: docs/monitoring.md#keelsonfollowerlagging

      - alert: KeelsonSlowCommits
        expr: histogram_quantile(0.99, sum by (job, partition, le) (rate(keelson_commit_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} takes {{ $value | humanizeDuration }} to commit, at p99"
          runbook: docs/monitoring.md#keelsonslowcommits

      - alert: KeelsonSlowDisk
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(keelson_fsync_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync, at p99"
          runbook: docs/monitoring.md#keelsonslowdisk

      - alert: KeelsonDiskFilling
        expr: >
          keelson_disk_free_bytes / keelson_disk_size_bytes < 0.15
          or keelson_disk_free_bytes / keelson_disk_size_bytes < 0.4 and predict_linear(keelson_disk_free_bytes[1h], 4 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left"
          runbook: docs/monitoring.md#keelsondiskfilling

      - alert: KeelsonRefusing
        expr: sum by (job, code) (rate(keelson_refusals_total{code=~"overloaded|unavailable"}[2m])) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} requests a second are refused as {{ $labels.code }}"
          runbook: docs/monitoring.md#keelsonrefusing

      - alert: KeelsonBug
        expr: increase(keelson_refusals_total{code="internal"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A request through {{ $labels.instance }} has met a bug in Keelson"
          runbook: docs/monitoring.md#keelsonbug

      - alert: KeelsonTimersLate
        expr: max by (job, partition) (keelson_timers_overdue_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The timers of partition {{ $labels.partition }} are {{ $value | humanizeDuration }} late"
          runbook: docs/monitoring.md#keelsontimerslate

      - alert: KeelsonRelayStalled
        expr: max by (job, partition) (keelson_relay_stalled_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} has not reached another for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#keelsonrelaystalled

      - alert: KeelsonClientsEvicted
        expr: increase(keelson_client_evictions_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has closed clients' connections to save memory"
          runbook: docs/monitoring.md#keelsonclientsevicted

      - alert: KeelsonCertificateExpiring
        expr: keelson_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#keelsoncertificateexpiring

      - alert: KeelsonBackupOld
        expr: time() - max by (job) (keelson_last_backup_timestamp_seconds) > 36 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has had no backup for 36 hours"
          runbook: docs/monitoring.md#keelsonbackupold

      - alert: KeelsonArchiveOld
        # A spare shipper knows only an old instant.
        expr: min by (job) (timestamp(keelson_archive_restorable_timestamp_seconds) - keelson_archive_restorable_timestamp_seconds) > 30 or max by (job) (up{job=~".*archive.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The archive is over 30 s behind, or its shipper is down"
          runbook: docs/monitoring.md#keelsonarchiveold

      - alert: KeelsonCensusCut
        expr: keelson_census_cut == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} has more workflows and queues than the alerts can see"
          runbook: docs/monitoring.md#keelsoncensuscut

  - name: keelson-applications
    rules:
      - alert: KeelsonNoWorker
        expr: >
          sum by (job, namespace, exported_namespace, workflow) (keelson_runs{status="ready"}) > 0
          and sum by (job, namespace, exported_namespace, workflow) (max_over_time(keelson_runs{status="running"}[5m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} runs of {{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.workflow }} are ready, and no worker takes any"
          runbook: docs/monitoring.md#keelsonnoworker

      - alert: KeelsonRunsStuck
        expr: sum by (job, namespace, exported_namespace, workflow) (keelson_runs_stuck) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} runs of {{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.workflow }} keep failing"
          runbook: docs/monitoring.md#keelsonrunsstuck

      - alert: KeelsonHistoriesFilling
        expr: sum by (job, namespace, exported_namespace, workflow) (keelson_runs_filling) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} runs of {{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.workflow }} have filled half of their histories"
          runbook: docs/monitoring.md#keelsonhistoriesfilling

      - alert: KeelsonCallsFailing
        expr: max by (job, namespace, exported_namespace, workflow, step) (keelson_retries_overdue_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Step {{ $labels.step }} of {{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.workflow }} fails so often that its retries are {{ $value | humanizeDuration }} late"
          runbook: docs/monitoring.md#keelsoncallsfailing

      - alert: KeelsonRunsPaused
        expr: sum by (job, namespace, exported_namespace, workflow) (keelson_runs{status="paused"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} runs of {{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.workflow }} are paused"
          runbook: docs/monitoring.md#keelsonrunspaused

      - alert: KeelsonQueueStale
        expr: max by (job, namespace, exported_namespace, queue) (keelson_queue_oldest_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A job of {{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.queue }} was pushed {{ $value | humanizeDuration }} ago, and is still not taken"
          runbook: docs/monitoring.md#keelsonqueuestale

      - alert: KeelsonDeadLetters
        expr: sum by (job, namespace, exported_namespace, queue) (keelson_queue_jobs{status="dead"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.exported_namespace $labels.namespace }}/{{ $labels.queue }} has {{ $value }} dead letters"
          runbook: docs/monitoring.md#keelsondeadletters
