# For "promtool test rules". Each case has series that must raise an alert, and like ones that must not.
rule_files: [../../../../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: groups
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel", instance="a"}', values: 1+0x9}
      - {series: 'kestrel_healthy{job="kestrel", group="oms-1", node="a"}', values: 1+0x9}
      - {series: 'kestrel_healthy{job="kestrel", group="bus-1", node="c"}', values: 1+0x9}
      - {series: 'kestrel_role{job="kestrel", group="oms-1", node="a", role="leader"}', values: 0+0x9}
      - {series: 'kestrel_role{job="kestrel", group="oms-1", node="a", role="follower"}', values: 1+0x9}
      - {series: 'kestrel_role{job="kestrel", group="bus-1", node="b", role="leader"}', values: 0+0x9}
      - {series: 'kestrel_role{job="kestrel", group="bus-1", node="c", role="leader"}', values: 1+0x9}
      - {series: 'kestrel_ready{job="kestrel", group="bus-1", node="b"}', values: 1+0x9}
      - {series: 'kestrel_ready{job="kestrel", group="bus-1", node="c"}', values: 1+0x9}
      - {series: 'kestrel_members{job="kestrel", group="bus-1", node="c"}', values: 3+0x9}
      - {series: 'kestrel_ready{job="kestrel", group="bus-2", node="d"}', values: 1+0x9}
      - {series: 'kestrel_members{job="kestrel", group="bus-2", node="d"}', values: 1+0x9}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KestrelNoLeader", group="oms-1"}', value: 1}
          - {labels: '{alertname="KestrelNoSpareReplica", group="bus-1"}', value: 1}

  - name: whole groups that are down
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel", instance="a"}', values: 1+0x60}
      - {series: 'kestrel_healthy{job="kestrel", group="oms-1", node="a"}', values: 1 1 stale}
      - {series: 'kestrel_role{job="kestrel", group="oms-1", node="a", role="leader"}', values: 1 1 stale}
      - {series: 'kestrel_healthy{job="kestrel", group="gateway", node="b"}', values: 1 1 stale}
      - {series: 'kestrel_ready{job="kestrel", group="gateway", node="b"}', values: 1 1 stale}
      - {series: 'kestrel_healthy{job="kestrel", group="ledger", node="c"}', values: 1+0x60}
      - {series: 'kestrel_ready{job="kestrel", group="ledger", node="c"}', values: 1+0x60}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="KestrelNoLeader", group="oms-1"}', value: 1}
          - {labels: '{alertname="KestrelNoneServing", group="gateway"}', value: 1}

  - name: an API that is down, and a feed that has been removed
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel", instance="a"}', values: 1 1 0+0x1500}
      - {series: 'kestrel_healthy{job="kestrel", instance="a", group="api"}', values: 1 1 stale}
      - {series: 'up{job="kestrel", instance="b"}', values: 1 1 0 0 stale}
      - {series: 'kestrel_healthy{job="kestrel", instance="b", group="feed"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (group) (ALERTS{alertstate="firing", alertname="KestrelNoneServing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{group="api"}', value: 1}
          - {labels: '{group="feed"}', value: 1}
      - expr: count by (group) (ALERTS{alertstate="firing", alertname="KestrelNoneServing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{group="api"}', value: 1}

  - name: a target label that hides the group
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel", instance="a", group="production"}', values: 1+0x9}
      - {series: 'kestrel_healthy{job="kestrel", instance="a", group="production", exported_group="oms-1"}', values: 1+0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KestrelLabelsClash"}', value: 1}

  - name: a scrape that never worked
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel", instance="a"}', values: 0+0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KestrelNothingAnswers"}', value: 1}

  - name: streams
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel", instance="a"}', values: 1+0x40}
      - {series: 'kestrel_stream_published_id{group="oms-1", stream="trades-1"}', values: 100+10x40}
      - {series: 'kestrel_stream_consumed_id{group="oms-1", stream="trades-1"}', values: 50+0x40}
      - {series: 'kestrel_stream_published_id{group="oms-2", stream="trades-2"}', values: 100+10x40}
      - {series: 'kestrel_stream_consumed_id{group="oms-2", stream="trades-2"}', values: 50+10x40}
      - {series: 'kestrel_stream_published_id{group="oms-3", stream="trades-3"}', values: 100+0x40}
      - {series: 'kestrel_stream_consumed_id{group="oms-3", stream="trades-3"}', values: 100+0x40}
      - {series: 'kestrel_stream_budget_bytes{group="oms-1"}', values: 1000+0x40}
      - {series: 'kestrel_stream_held_bytes{group="oms-1", stream="trades-1"}', values: 600+0x40}
      - {series: 'kestrel_stream_held_bytes{group="oms-1", stream="reports-1"}', values: 600+0x40}
      - {series: 'kestrel_stream_held_bytes{group="oms-1", stream="orders-1-1"}', values: 400+0x40}
    promql_expr_test:
      - expr: count by (alertname, stream) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="KestrelConsumerStalled", stream="trades-1"}', value: 1}
          - {labels: '{alertname="KestrelStreamFilling", stream="trades-1"}', value: 1}
