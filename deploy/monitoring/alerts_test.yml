# For `promtool test rules`. In each case, after 20 minutes, the alert fires for the series that is bad and not for the one that is good.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="bad",job="keelson"}', values: 0x30}
      - {series: 'up{instance="good",job="keelson"}', values: 1x19 0 1x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonNodeDown",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_nodes{job="pods",cluster_id="bad"}', values: 2x30}
      - {series: 'keelson_node_info{job="pods",cluster_id="bad",node_id="1"}', values: 1x30}
      - {series: 'keelson_node_info{job="pods",cluster_id="bad",node_id="2"}', values: 1x5}
      - {series: 'keelson_nodes{job="pods",cluster_id="good"}', values: 2x5 1x24}
      - {series: 'keelson_node_info{job="pods",cluster_id="good",node_id="1"}', values: 1x30}
      - {series: 'keelson_node_info{job="pods",cluster_id="good",node_id="2"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, cluster_id) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonNodesMissing",cluster_id="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'up{instance="a",job="keelson-bad"}', values: 0x30}
      - {series: 'up{instance="a",job="keelson-good"}', values: 0x30}
      - {series: 'up{instance="b",job="keelson-good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonClusterDown",job="keelson-bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_partitions{job="bad"}', values: 2x30}
      - {series: 'keelson_replica_leads{job="bad",partition="0"}', values: 1x30}
      - {series: 'keelson_partitions{job="worse"}', values: 2x30}
      - {series: 'keelson_partitions{job="good"}', values: 2x30}
      - {series: 'keelson_replica_leads{job="good",partition="0"}', values: 1x30}
      - {series: 'keelson_replica_leads{job="good",partition="1"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelsonPartitionsMissing",job="bad"}', value: 1}
          - {labels: '{alertname="KeelsonPartitionsMissing",job="worse"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'keelson_ready{instance="bad"}', values: 0x30}
      - {series: 'keelson_ready{instance="good"}', values: 0x10 1x19}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonNodeNotReady",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_layout_diverged{instance="bad"}', values: 0x10 1x19}
      - {series: 'keelson_layout_diverged{instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonTwoHistories",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_leads{partition="bad",instance="a"}', values: 0x30}
      - {series: 'keelson_replica_leads{partition="good",instance="a"}', values: 0x30}
      - {series: 'keelson_replica_leads{partition="bad",instance="b"}', values: 0x30}
      - {series: 'keelson_replica_leads{partition="good",instance="b"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonNoLeader",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_term{partition="bad"}', values: 1+1x30}
      - {series: 'keelson_replica_term{partition="good"}', values: 1x15 2 3 4x12}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonLeaderFlapping",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_quarantined_entry{instance="bad",partition="3"}', values: 0x19 12345678x10}
      - {series: 'keelson_replica_quarantined_entry{instance="good",partition="3"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonReplicaQuarantined",instance="bad"}', value: 1}]
    alert_rule_test:
      - alertname: KeelsonReplicaQuarantined
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, partition: "3", severity: critical}
            exp_annotations:
              summary: Entry 12345678 of partition 3 has killed bad twice
              runbook: docs/monitoring.md#keelsonreplicaquarantined

  - interval: 1m
    input_series:
      - {series: 'keelson_link_cut{instance="bad",peer="2"}', values: 1x30}
      - {series: 'keelson_link_cut{instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance, peer) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonLinkCut",instance="bad",peer="2"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_ailing{instance="bad",kind="slow_disk",partition="1"}', values: 1x30}
      - {series: 'keelson_replica_ailing{instance="bad",kind="slow_disk",partition="2"}', values: 1x30}
      - {series: 'keelson_replica_ailing{instance="good",partition="1"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance, kind) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonNodeAiling",instance="bad",kind="slow_disk"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_troubled{instance="bad"}', values: 1x30}
      - {series: 'keelson_replica_troubled{instance="good"}', values: 1x10 0x19}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonReplicaTroubled",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_awaited_node{partition="bad"}', values: 3x30}
      - {series: 'keelson_replica_leads{partition="bad"}', values: 0x30}
      - {series: 'keelson_replica_awaited_node{partition="good"}', values: 4x30}
      - {series: 'keelson_replica_leads{partition="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing",node!=""})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonAwaitingNode",node="3"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_damaged{instance="bad"}', values: 1x30}
      - {series: 'keelson_replica_damaged{instance="good"}', values: 0x15 1x14}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonReplicaDamaged",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_scrub_age_seconds{instance="bad"}', values: 260000x30}
      - {series: 'keelson_scrub_age_seconds{instance="good"}', values: 90000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonScrubOld",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_disk_failed{instance="bad"}', values: 1x30}
      - {series: 'keelson_disk_failed{instance="good"}', values: 0x19 1 0x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonDiskFailed",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_failures_total{instance="bad"}', values: 0x15 1x14}
      - {series: 'keelson_replica_failures_total{instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonReplicaFailed",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_replica_mismatch{partition="bad"}', values: 0x30}
      - {series: 'keelson_replica_mismatch{partition="good"}', values: 0x30}
      - {series: 'keelson_replica_mismatches_total{partition="bad"}', values: 0x10 1x19}
      - {series: 'keelson_replica_mismatches_total{partition="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonReplicasDisagree",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_follower_lag_entries{peer="bad"}', values: 0+2000x30}
      - {series: 'keelson_follower_lag_entries{peer="good"}', values: 3x15 9000 9000 3x12}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonFollowerLagging",peer="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_commit_seconds_bucket{partition="bad",le="0.005"}', values: 0x30}
      - {series: 'keelson_commit_seconds_bucket{partition="good",le="0.005"}', values: 0+100x30}
      - {series: 'keelson_commit_seconds_bucket{partition="bad",le="0.1"}', values: 0x30}
      - {series: 'keelson_commit_seconds_bucket{partition="good",le="0.1"}', values: 0+100x30}
      - {series: 'keelson_commit_seconds_bucket{partition="bad",le="1"}', values: 0+100x30}
      - {series: 'keelson_commit_seconds_bucket{partition="good",le="1"}', values: 0+100x30}
      - {series: 'keelson_commit_seconds_bucket{partition="bad",le="+Inf"}', values: 0+100x30}
      - {series: 'keelson_commit_seconds_bucket{partition="good",le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonSlowCommits",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_fsync_seconds_bucket{instance="bad",le="0.005"}', values: 0x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="good",le="0.005"}', values: 0+100x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="bad",le="0.05"}', values: 0x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="good",le="0.05"}', values: 0+100x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="bad",le="1"}', values: 0+100x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="good",le="1"}', values: 0+100x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="bad",le="+Inf"}', values: 0+100x30}
      - {series: 'keelson_fsync_seconds_bucket{instance="good",le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonSlowDisk",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_disk_free_bytes{instance="bad"}', values: 390-5x30}
      - {series: 'keelson_disk_free_bytes{instance="good"}', values: 200x30}
      - {series: 'keelson_disk_size_bytes{instance="bad"}', values: 1000x30}
      - {series: 'keelson_disk_size_bytes{instance="good"}', values: 1000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonDiskFilling",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_refusals_total{code="overloaded"}', values: 0+600x30}
      - {series: 'keelson_refusals_total{code="conflict"}', values: 0+600x30}
    promql_expr_test:
      - expr: count by (alertname, code) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonRefusing",code="overloaded"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_refusals_total{instance="bad",code="internal"}', values: 0x15 1x14}
      - {series: 'keelson_refusals_total{instance="good",code="internal"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonBug",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_timers_overdue_seconds{partition="bad"}', values: 0+30x30}
      - {series: 'keelson_timers_overdue_seconds{partition="good"}', values: 20x30}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonTimersLate",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_relay_stalled_seconds{partition="bad"}', values: 0+60x30}
      - {series: 'keelson_relay_stalled_seconds{partition="good"}', values: 3x30}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonRelayStalled",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_client_evictions_total{instance="bad"}', values: 0x15 40x14}
      - {series: 'keelson_client_evictions_total{instance="good"}', values: 40x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonClientsEvicted",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_certificate_expiry_timestamp_seconds{instance="bad"}', values: 600000x30}
      - {series: 'keelson_certificate_expiry_timestamp_seconds{instance="good"}', values: 9000000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonCertificateExpiring",instance="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_last_backup_timestamp_seconds{job="bad"}', values: -200000x30}
      - {series: 'keelson_last_backup_timestamp_seconds{job="good"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonBackupOld",job="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_archive_restorable_timestamp_seconds{job="archive-behind"}', values: 0+50x30}
      - {series: 'keelson_archive_restorable_timestamp_seconds{job="archive-good"}', values: -20+60x30}
      - {series: 'up{job="archive-good",instance="spare"}', values: 0x30}
      - {series: 'up{job="archive-good",instance="first"}', values: 1x30}
      - {series: 'up{job="archive-down"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelsonArchiveOld",job="archive-behind"}', value: 1}
          - {labels: '{alertname="KeelsonArchiveOld",job="archive-down"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'keelson_census_cut{partition="bad"}', values: 1x30}
      - {series: 'keelson_census_cut{partition="good"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, partition) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonCensusCut",partition="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_runs{workflow="bad",status="ready"}', values: 7x30}
      - {series: 'keelson_runs{workflow="good",status="ready"}', values: 7x30}
      - {series: 'keelson_runs{workflow="bad",status="running"}', values: 0x30}
      - {series: 'keelson_runs{workflow="good",status="running"}', values: 0x17 2 0x11}
    promql_expr_test:
      - expr: count by (alertname, workflow) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonNoWorker",workflow="bad"}', value: 1}]

  - name: under the labels of a PodMonitor
    interval: 1m
    input_series:
      - {series: 'up{instance="a",job="db/keelson",namespace="db"}', values: 0x30}
      - {series: 'up{instance="b",job="db/other",namespace="db"}', values: 0x30}
      - {series: 'keelson_runs{namespace="db",exported_namespace="bad",workflow="w",status="ready"}', values: 7x30}
      - {series: 'keelson_runs{namespace="db",exported_namespace="good",workflow="w",status="ready"}', values: 7x30}
      - {series: 'keelson_runs{namespace="db",exported_namespace="bad",workflow="w",status="running"}', values: 0x30}
      - {series: 'keelson_runs{namespace="db",exported_namespace="good",workflow="w",status="running"}', values: 2x30}
    promql_expr_test:
      - expr: count by (alertname, job, exported_namespace) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelsonNodeDown",job="db/keelson"}', value: 1}
          - {labels: '{alertname="KeelsonClusterDown",job="db/keelson"}', value: 1}
          - {labels: '{alertname="KeelsonNoWorker",exported_namespace="bad"}', value: 1}
    alert_rule_test:
      - alertname: KeelsonNoWorker
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, namespace: db, exported_namespace: bad, workflow: w}
            exp_annotations: {summary: "7 runs of bad/w are ready, and no worker takes any", runbook: "docs/monitoring.md#keelsonnoworker"}

  - interval: 1m
    input_series:
      - {series: 'keelson_runs_filling{workflow="bad"}', values: 3x30}
      - {series: 'keelson_runs_filling{workflow="good"}', values: 3x15 0 3x13}
    promql_expr_test:
      - expr: count by (alertname, workflow) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonHistoriesFilling",workflow="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_runs_stuck{workflow="bad"}', values: 3x30}
      - {series: 'keelson_runs_stuck{workflow="good"}', values: 3x15 0 3x13}
    promql_expr_test:
      - expr: count by (alertname, workflow) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonRunsStuck",workflow="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_retries_overdue_seconds{step="bad"}', values: 0+50x30}
      - {series: 'keelson_retries_overdue_seconds{step="good"}', values: 2x30}
    promql_expr_test:
      - expr: count by (alertname, step) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonCallsFailing",step="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_runs{workflow="bad",status="paused"}', values: 1x30}
      - {series: 'keelson_runs{workflow="good",status="paused"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, workflow) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonRunsPaused",workflow="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_queue_oldest_seconds{queue="bad"}', values: 0+60x30}
      - {series: 'keelson_queue_oldest_seconds{queue="good"}', values: 30x30}
    promql_expr_test:
      - expr: count by (alertname, queue) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonQueueStale",queue="bad"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'keelson_queue_jobs{queue="bad",status="dead"}', values: 2x30}
      - {series: 'keelson_queue_jobs{queue="good",status="dead"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, queue) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KeelsonDeadLetters",queue="bad"}', value: 1}]
