# Prometheus alert rules. They expect the scrape job of deploy/prometheus.yml, which is named kestrel.
groups:
  - name: kestrel
    rules:
      # A node that is down has no series, so these two remember its group. A venue can do without feeds and APIs,
      # and they are forgotten when they leave the targets. The other groups last for as long as the job is scraped.
      - record: kestrel:service_known
        expr: >
          max by (job, instance, group) (kestrel_healthy{group=~"feed|api"} * 0 + 1)
          or on (job, instance) (max by (job, instance, group) (last_over_time(kestrel:service_known[1d]))
            and on (job, instance) up unless on (job, instance) kestrel_healthy)

      - record: kestrel:group_known
        expr: >
          max by (job, group) (kestrel:service_known or kestrel_healthy * 0 + 1
            or last_over_time(kestrel:group_known{group!~"feed|api"}[1d])) and on (job) up

      - alert: KestrelLabelsClash
        expr: count by (job) (kestrel_healthy{exported_group!=""} or kestrel_healthy{exported_node!=""})
        labels: {severity: critical}
        annotations:
          summary: 'A target label named group or node hides the one that Kestrel gives'
          runbook: 'Set `honor_labels: true` in the scrape job. Until then, no alert tells that a whole group is down.'

      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes'
          runbook: 'Run `kestrel status`. Read the end of the node''s log, and start it. If it runs, check the key and certificate of the scrape.'

      - alert: KestrelLoopStuck
        expr: kestrel_healthy == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: 'A loop of {{ $labels.node }} does not answer'
          runbook: 'Save the output of `jstack PID`, look for swapping or a lack of cores, and restart the node.'

      - alert: KestrelNotReady
        expr: kestrel_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} runs, but is not doing its job'
          runbook: 'Its `NOTE` in `kestrel status` says what it waits for. A node that is copying from its peers needs only time.'

      - alert: KestrelNoLeader
        expr: kestrel:group_known{group=~"(oms|matching|bus)-.*"} unless on (job, group) kestrel_role{role="leader"} == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.group }} has no leader'
          runbook: 'Start the members that are down. After reboots all must be present; if one is gone for good, use `kestrel force-admission`.'

      - alert: KestrelNoneServing
        expr: kestrel:group_known{group=~"gateway|ledger|feed|api"} unless on (job, group) kestrel_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: 'No {{ $labels.group }} is serving'
          runbook: 'Start those that are down, and read the `NOTE` of the others in `kestrel status`.'

      - alert: KestrelNothingAnswers
        expr: max by (job) (up{job="kestrel"}) == 0 or absent(up{job="kestrel"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'No node answers scrapes'
          runbook: 'Run `kestrel status`. If the nodes run, no other alert can fire: check the targets, key and certificate of the scrape.'

      - alert: KestrelNoSpareReplica
        expr: sum by (job, group) (kestrel_ready) == max by (job, group) (floor(kestrel_members / 2) + 1) and max by (job, group) (kestrel_members) > 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'One more failure stops {{ $labels.group }}'
          runbook: 'Bring back or replace the missing members, and restart nothing else in the group until then.'

      - alert: KestrelFrequentElections
        expr: sum by (job, group) (increase(kestrel_elections_won_total[10m])) > 4
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.group }} keeps changing its leader'
          runbook: 'The old leader''s log says why it stepped down. Look for pauses, a busy host or packet loss before raising `election_timeout_ms`.'

      - alert: KestrelDateInDoubt
        expr: kestrel_alarm{alarm=~"date_disputed|date_guessed"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.group }} cannot tell the date ({{ $labels.alarm }})'
          runbook: 'Trading goes on, but statements may be refused. Check the clocks of all hosts, and set any that is wrong. If the alert stays, run `kestrel set-time`.'

      - alert: KestrelAlarm
        expr: kestrel_alarm{alarm!~"date_disputed|date_guessed"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.node }} raises {{ $labels.alarm }}'
          runbook: 'Look the alarm up in docs/operating/monitoring.md, and read the `NOTE` and `stuck` lines of `kestrel status`.'

      - alert: KestrelStreamStuck
        expr: kestrel_stream_stuck == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.node }} cannot pass on {{ $labels.stream }}'
          runbook: '`kestrel status` gives the cause. Bring back the receiver or the database, and output resumes by itself.'

      - alert: KestrelConsumerStalled
        expr: kestrel_stream_consumed_id{stream=~"(results|trades|changes)-.*", group!~"bus-.*"} < kestrel_stream_published_id and changes(kestrel_stream_consumed_id[1m]) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'A consumer of {{ $labels.stream }} has stopped'
          runbook: '`TRIM WAITS FOR` in `kestrel status` names it. Restart it, or give up its messages with `kestrel retire-consumer`.'

      - alert: KestrelStreamFilling
        expr: max by (job, group, stream) (kestrel_stream_held_bytes{stream!~"(reports|book)-.*"} / ignoring (stream) group_left kestrel_stream_budget_bytes) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.stream }} holds over half of its budget'
          runbook: 'At 80% the venue goes cancel-only. Get its receiver or slowest consumer going, or raise `stream_budget_bytes` and run `kestrel restart`.'

      - alert: KestrelVenueRestricted
        expr: max by (job, group) (kestrel_venue_pressure) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.group }} refuses new orders for lack of room'
          runbook: '`kestrel_stream_pressure` and `kestrel_pressure` show the stream or node. Trading resumes by itself once it has room.'

      - alert: KestrelDiskLow
        expr: kestrel_disk_free_bytes < kestrel_stream_budget_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} has less room than one stream may need'
          runbook: 'Free space or grow the disk. Delete nothing from a data folder.'

      - alert: KestrelSlowDisk
        expr: histogram_quantile(0.99, rate(kestrel_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Syncs on {{ $labels.node }} take over 50 ms'
          runbook: 'Find what else uses the disk. If the node leads, run `kestrel handover`; if the disk is failing, `kestrel replace-disk`.'

      - alert: KestrelFollowerBehind
        expr: kestrel_follower_lag_bytes > 64 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.follower }} is far behind its leader'
          runbook: 'Check that it runs, and then its disk and network.'

      - alert: KestrelSlowAnswers
        expr: histogram_quantile(0.99, rate(kestrel_request_seconds_bucket[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Requests through {{ $labels.node }} wait over 100 ms'
          runbook: 'If only this gateway is slow, add gateways. Otherwise find the group whose `kestrel_queue_bytes` or sync times have risen.'

      - alert: KestrelMarketDataBehind
        expr: kestrel_market_lag_seconds > 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Market data from {{ $labels.node }} is late, in {{ $labels.stage }}'
          runbook: 'For `sending`, run `kestrel add-feed` and move subscribers there. For `reading`, give the process more cores, and check matching.'

      - alert: KestrelOverloaded
        expr: sum by (job) (rate(kestrel_answers_total{outcome="overloaded"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Requests are refused as overloaded'
          runbook: 'If the venue is not restricted too, order management has no room for more orders: see `kestrel capacity`.'

      - alert: KestrelTableFilling
        expr: max by (job, group, table) (kestrel_table_used / (kestrel_table_capacity > 0)) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.table }} in {{ $labels.group }} is over 80% full'
          runbook: 'Run `kestrel capacity`. Move memory to the table, give the smallest member more, or set `kestrel limits` for the largest account.'

      - alert: KestrelStrayResults
        expr: max by (job, group) (kestrel_stray_results_total) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.group }} got results that contradict its orders'
          runbook: 'Run `kestrel halt` and then `kestrel verify`. Check with `kestrel accounts` that no account is in two groups.'

      - alert: KestrelFilesRunningOut
        expr: process_open_fds{job="kestrel"} / process_max_fds > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is near its limit of connections'
          runbook: 'Raise its file limit, or add a gateway or feed.'
