# Prometheus alert rules for one cluster, scraped as the job "yardmaster". See docs/monitoring.md.
groups:
  - name: yardmaster
    rules:
      - alert: YardmasterCoordinatorDown
        expr: up{job="yardmaster"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/monitoring.md#coordinatordown
      - alert: YardmasterNoMaster
        expr: absent(yardmaster_journal_state{state="leader"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is master, so loads and queries fail."
          runbook: docs/monitoring.md#nomaster
      - alert: YardmasterCoordinatorDisconnected
        expr: yardmaster_cluster_status_current == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from a master."
          runbook: docs/monitoring.md#coordinatordisconnected
      - alert: YardmasterCoordinatorRecovering
        expr: yardmaster_journal_state{state="recovering"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote until it has heard from all other voters."
          runbook: docs/monitoring.md#coordinatorrecovering
      - alert: YardmasterFrequentElections
        expr: max(changes(yardmaster_cluster_epoch[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "The master changed more than three times in 15 minutes."
          runbook: docs/monitoring.md#frequentelections
      - alert: YardmasterNodeDead
        expr: min(yardmaster_cluster_nodes - yardmaster_cluster_nodes_alive) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage nodes answer no heartbeat."
          runbook: docs/monitoring.md#nodedead
      - alert: YardmasterNodeSlow
        expr: max by (backend_id, phase) (yardmaster_slow_node_latency_seconds) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.backend_id }} takes {{ $value | humanizeDuration }} for a {{ $labels.phase }}, far longer than the others."
          tables: '{{ range printf "max by (tables) (yardmaster_slow_node_latency_seconds{backend_id=%q, phase=%q, tables!=%q})" $labels.backend_id $labels.phase "" | query }}{{ .Labels.tables }}; {{ end }}see information_schema.slow_backends'
          runbook: docs/monitoring.md#nodeslow
      - alert: YardmasterPublishStuck
        expr: max(yardmaster_cluster_oldest_unpublished_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A committed load has been invisible for {{ $value | humanizeDuration }}."
          runbook: docs/monitoring.md#publishstuck
      - alert: YardmasterRepairStalled
        expr: min(min_over_time(yardmaster_cluster_repair_pending_tablets[30m])) > 0 and max(max_over_time(yardmaster_cluster_repair_running_clones[30m])) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Tablets wait for repair, and no clone is running."
          runbook: docs/monitoring.md#repairstalled
      - alert: YardmasterOperatorAlert
        expr: max(yardmaster_cluster_alerts) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The master has found a condition that it does not resolve by itself."
          runbook: docs/monitoring.md#operatoralert
      - alert: YardmasterRowsetsHigh
        expr: max(yardmaster_cluster_highest_rowsets) > 500
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A replica has {{ $value }} rowsets; nodes refuse writes at max_rowset_count."
          runbook: docs/monitoring.md#rowsetshigh
      - alert: YardmasterNodeDiskHigh
        expr: max(yardmaster_cluster_highest_disk_usage_ratio) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of a storage node is {{ $value | humanizePercentage }} full."
          runbook: docs/monitoring.md#nodediskhigh
      - alert: YardmasterJournalDiskLow
        expr: disk_free_bytes{job="yardmaster"} < 5 * 2^30
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 5 GiB free in its data directory."
          runbook: docs/monitoring.md#journaldisklow
      - alert: YardmasterLoadsFailing
        expr: sum(rate(yardmaster_load_duration_seconds_count{status=~"fail|unknown"}[5m])) / sum(rate(yardmaster_load_duration_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of loads fail."
          runbook: docs/monitoring.md#loadsfailing
      - alert: YardmasterLoadsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(yardmaster_load_duration_seconds_bucket{status=~"success|precommitted"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Load p99 is {{ $value | humanizeDuration }}."
          runbook: docs/monitoring.md#loadsslow
      - alert: YardmasterQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(yardmaster_statement_duration_seconds_bucket{kind="query"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Query p99 is {{ $value | humanizeDuration }}."
          runbook: docs/monitoring.md#queriesslow
      - alert: YardmasterRoutineLoadBehind
        expr: max by (database, name) (yardmaster_routine_load_lag_seconds) > 300 or max by (database, name) (yardmaster_routine_load_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Routine load {{ $labels.database }}.{{ $labels.name }} is behind or cannot read its topic."
          runbook: docs/monitoring.md#routineloadbehind
