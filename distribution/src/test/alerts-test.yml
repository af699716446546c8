# For `promtool test rules`: a cluster that is healthy for an hour, and then has every fault.
rule_files: [../conf/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="yardmaster"}'
        values: 1x59 0x140
      - series: 'yardmaster_journal_state{state="leader"}'
        values: 1x59 0x140
      - series: 'yardmaster_journal_state{state="recovering"}'
        values: 0x59 1x140
      - series: 'yardmaster_cluster_status_current'
        values: 1x59 0x140
      - series: 'yardmaster_cluster_epoch'
        values: 1x59 2+1x140
      - series: 'yardmaster_cluster_nodes'
        values: 5x200
      - series: 'yardmaster_cluster_nodes_alive'
        values: 5x59 4x140
      - series: 'yardmaster_cluster_oldest_unpublished_seconds'
        values: 1x59 0+60x140
      - series: 'yardmaster_cluster_repair_pending_tablets'
        values: 9x200
      - series: 'yardmaster_cluster_repair_running_clones'
        values: 1x59 0x140
      - series: 'yardmaster_cluster_alerts'
        values: 0x59 1x140
      - series: 'yardmaster_cluster_highest_rowsets'
        values: 400x59 600x140
      - series: 'yardmaster_cluster_highest_disk_usage_ratio'
        values: 0.85x59 0.95x140
      - series: 'disk_free_bytes{job="yardmaster"}'
        values: 6000000000x59 5000000000x140
      - series: 'yardmaster_load_duration_seconds_count{status="success"}'
        values: 0+100x200
      - series: 'yardmaster_load_duration_seconds_count{status="fail"}'
        values: 0+1x59 60+10x140
      - series: 'yardmaster_load_duration_seconds_bucket{status="success", le="0.512"}'
        values: 0+100x59 6000+90x140
      - series: 'yardmaster_load_duration_seconds_bucket{status="success", le="2.048"}'
        values: 0+100x200
      - series: 'yardmaster_load_duration_seconds_bucket{status="success", le="+Inf"}'
        values: 0+100x200
      - series: 'yardmaster_statement_duration_seconds_bucket{kind="query", le="0.512"}'
        values: 0+100x59 6000+90x140
      - series: 'yardmaster_statement_duration_seconds_bucket{kind="query", le="2.048"}'
        values: 0+100x200
      - series: 'yardmaster_statement_duration_seconds_bucket{kind="query", le="+Inf"}'
        values: 0+100x200
      - series: 'yardmaster_routine_load_lag_seconds{database="freight", name="scans"}'
        values: 200x59 400x140
      - series: 'yardmaster_slow_node_latency_seconds{backend_id="", phase="", tables=""}'
        values: 0x200
      - series: 'yardmaster_slow_node_latency_seconds{backend_id="7", phase="write", tables="freight.scans"}'
        values: _x60 0.25x140
    alert_rule_test:
      - alertname: YardmasterNodeSlow
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning, backend_id: "7", phase: write}
            exp_annotations:
              summary: Storage node 7 takes 250ms for a write, far longer than the others.
              tables: freight.scans; see information_schema.slow_backends
              runbook: docs/monitoring.md#nodeslow
    promql_expr_test:
      - expr: count_over_time(ALERTS[1h])
        eval_time: 59m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="YardmasterCoordinatorDown"}', value: 1}
          - {labels: '{alertname="YardmasterNoMaster"}', value: 1}
          - {labels: '{alertname="YardmasterCoordinatorDisconnected"}', value: 1}
          - {labels: '{alertname="YardmasterCoordinatorRecovering"}', value: 1}
          - {labels: '{alertname="YardmasterFrequentElections"}', value: 1}
          - {labels: '{alertname="YardmasterNodeDead"}', value: 1}
          - {labels: '{alertname="YardmasterNodeSlow"}', value: 1}
          - {labels: '{alertname="YardmasterPublishStuck"}', value: 1}
          - {labels: '{alertname="YardmasterRepairStalled"}', value: 1}
          - {labels: '{alertname="YardmasterOperatorAlert"}', value: 1}
          - {labels: '{alertname="YardmasterRowsetsHigh"}', value: 1}
          - {labels: '{alertname="YardmasterNodeDiskHigh"}', value: 1}
          - {labels: '{alertname="YardmasterJournalDiskLow"}', value: 1}
          - {labels: '{alertname="YardmasterLoadsFailing"}', value: 1}
          - {labels: '{alertname="YardmasterLoadsSlow"}', value: 1}
          - {labels: '{alertname="YardmasterQueriesSlow"}', value: 1}
          - {labels: '{alertname="YardmasterRoutineLoadBehind"}', value: 1}
