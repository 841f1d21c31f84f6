# Each alert fires for the unhealthy series, and for no other.
rule_files: [alerts.yml]

tests:
  - name: services
    interval: 1m
    input_series:
      - {series: 'coflow_outcomes_total{service="healthy", miss_reason="none"}', values: 0+1000x30}
      - {series: 'coflow_outcomes_total{service="healthy", miss_reason="deadline"}', values: 0+5x30}
      - {series: 'coflow_outcomes_total{service="healthy", miss_reason="enough_replies"}', values: 0+500x30}
      - {series: 'coflow_outcomes_total{service="late", miss_reason="none"}', values: 0+1000x30}
      - {series: 'coflow_outcomes_total{service="late", miss_reason="deadline"}', values: 0+20x30}
      - {series: 'coflow_outcomes_total{service="late", miss_reason="cancelled"}', values: 0+9000x30}
      - {series: 'coflow_outcomes_total{service="broken", miss_reason="shard_failed"}', values: 0+20x30}
      - {series: 'coflow_slack_ratio_bucket{service="healthy", le="0.25"}', values: 0+50x30}
      - {series: 'coflow_slack_ratio_count{service="healthy"}', values: 0+1500x30}
      - {series: 'coflow_slack_ratio_bucket{service="late", le="0.25"}', values: 0+200x30}
      - {series: 'coflow_slack_ratio_count{service="late"}', values: 0+1000x30}
    alert_rule_test:
      - alertname: CoflowDeadlinesMissed
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, service: late}
            exp_annotations:
              summary: Over 1% of the coflows miss their deadlines. Run `coflow explain` on a lead.
      - alertname: CoflowErrors
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, service: broken}
            exp_annotations:
              summary: Over 1% of the coflows fail or are refused. Run `coflow explain` on a lead.
      - alertname: CoflowSlackLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, service: late}
            exp_annotations:
              summary: Over 10% of the coflows use three quarters of their timeout. More load will cause misses.

  - name: stuck service
    interval: 1m
    input_series:
      - {series: 'coflow_service_stuck_workers{service="healthy"}', values: 0+0x30}
      - {series: 'coflow_service_stuck_workers{service="briefly"}', values: 0+0x29 4}
      - {series: 'coflow_service_stuck_workers{service="stuck"}', values: 4+0x30}
    alert_rule_test:
      - alertname: CoflowServiceStuck
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, service: stuck}
            exp_annotations:
              summary: Workers of the service are blocked in calls that have expired. Run `coflow doctor` on the host.

  - name: hosts
    interval: 1m
    input_series:
      - {series: 'up{job="coflow", instance="good"}', values: 1+0x30}
      - {series: 'up{job="coflow", instance="stopped"}', values: 0+0x30}
      - {series: 'coflow_process_is_responsive{job="coflow", instance="good"}', values: 1+0x30}
      - {series: 'coflow_process_is_responsive{job="coflow", instance="bad"}', values: 0+0x30}
      - {series: 'coflow_store_is_failing{job="coflow", instance="good"}', values: 0+0x30}
      - {series: 'coflow_store_is_failing{job="coflow", instance="bad"}', values: 1+0x30}
      - {series: 'coflow_unreachable_peers{job="coflow", instance="good"}', values: 0+0x30}
      - {series: 'coflow_unreachable_peers{job="coflow", instance="bad"}', values: 2+0x30}
      - {series: 'coflow_duplicate_host_reports_total{job="coflow", instance="good"}', values: 0+0x30}
      - {series: 'coflow_duplicate_host_reports_total{job="coflow", instance="bad"}', values: 0+1x30}
      - {series: 'coflow_link_unauthenticated_datagrams_total{job="coflow", instance="good"}', values: 0+1x30}
      - {series: 'coflow_link_unauthenticated_datagrams_total{job="coflow", instance="bad"}', values: 0+600x30}
      - {series: 'coflow_payload_bytes_sent_total{job="coflow", instance="good"}', values: 0+60000000x30}
      - {series: 'coflow_payload_bytes_sent_total{job="coflow", instance="bad"}', values: 0+60000000x30}
      - {series: 'coflow_payload_bytes_retransmitted_total{job="coflow", instance="good"}', values: 0+60000x30}
      - {series: 'coflow_payload_bytes_retransmitted_total{job="coflow", instance="bad"}', values: 0+3000000x30}
    alert_rule_test:
      - alertname: CoflowNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, job: coflow, instance: bad}
            exp_annotations:
              summary: The node is stopped or stalled. See its log.
          - exp_labels: {severity: critical, job: coflow, instance: stopped}
            exp_annotations:
              summary: The node is stopped or stalled. See its log.
      - alertname: CoflowDiskFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, job: coflow, instance: bad}
            exp_annotations:
              summary: The node cannot write. `coflow status` on the host names the cause.
      - alertname: CoflowPeersUnreachable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some nodes cannot reach a peer. `coflow doctor` lists the silent hosts.
      - alertname: CoflowDuplicateHostId
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Two running nodes use one host id. The peers' logs name it.
      - alertname: CoflowUnauthenticatedDatagrams
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: coflow, instance: bad}
            exp_annotations:
              summary: A peer has another key, cluster file or version. Run `coflow doctor` on the host.
      - alertname: CoflowRetransmissionsHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: coflow, instance: bad}
            exp_annotations:
              summary: Over 2% of the host's bytes are sent again. Run `coflow doctor` there.

  - name: capacity
    interval: 1m
    input_series:
      - {series: 'coflow_bottleneck{instance="good", resource="link"}', values: 1+0x30}
      - {series: 'coflow_bottleneck{instance="good", resource="disk"}', values: 0+0x30}
      - {series: 'coflow_bottleneck{instance="bad", resource="disk"}', values: 1+0x30}
      - {series: 'coflow_event_loop_iteration_seconds_bucket{instance="good", le="0.002"}', values: 0+100x30}
      - {series: 'coflow_event_loop_iteration_seconds_bucket{instance="good", le="+Inf"}', values: 0+100x30}
      - {series: 'coflow_event_loop_iteration_seconds_bucket{instance="bad", le="0.002"}', values: 0+99x30}
      - {series: 'coflow_event_loop_iteration_seconds_bucket{instance="bad", le="0.005"}', values: 0+100x30}
      - {series: 'coflow_event_loop_iteration_seconds_bucket{instance="bad", le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - alertname: CoflowCapacityLimited
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad, resource: disk}
            exp_annotations:
              summary: The labelled resource keeps the port below link_mbps. See `coflow status` there.
      - alertname: CoflowEventLoopSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations:
              summary: The node stalls for milliseconds. Check the host's CPU load and limits.

  - name: losses before the first scrape
    interval: 1m
    input_series:
      - {series: 'coflow_flows_lost_total{instance="old-loss"}', values: 1+0x120}
      - {series: 'coflow_datagrams_received_total{instance="old-loss"}', values: 0+9x120}
      - {series: 'coflow_flows_lost_total{instance="new"}', values: _x110 1+0x10}
      - {series: 'coflow_flows_lost_total{instance="returned"}', values: 0+0x57 _x61 1+0x1}
      - {series: 'coflow_flows_lost_total{instance="restarted"}', values: 1+0x120}
      - {series: 'coflow_datagrams_received_total{instance="restarted"}', values: 0+9x110 0+9x10}
    alert_rule_test:
      - alertname: CoflowDataLost
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: critical, instance: new}
            exp_annotations: &data_lost
              summary: Both copies of a stored flow are lost. Its job must compute it again.
          - exp_labels: {severity: critical, instance: returned}
            exp_annotations: *data_lost
          - exp_labels: {severity: critical, instance: restarted}
            exp_annotations: *data_lost

  - name: intermittent write errors
    interval: 1m
    input_series:
      - {series: 'coflow_store_is_failing{instance="once"}', values: 0+0x7 1 0 0}
      - {series: 'coflow_store_is_failing{instance="often"}', values: 0 1 0 1 0 1 0 1 0 1 0}
    alert_rule_test:
      - alertname: CoflowDiskFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, instance: often}
            exp_annotations:
              summary: The node cannot write. `coflow status` on the host names the cause.

  - name: redundancy
    interval: 1m
    input_series:
      - {series: 'coflow_flows_lost_total{instance="good"}', values: 0+0x30}
      - {series: 'coflow_flows_lost_total{instance="bad"}', values: 0+1x30}
      - {series: 'coflow_unrepaired_flows{instance="good"}', values: 0+0x30}
      - {series: 'coflow_unrepaired_flows{instance="bad"}', values: 5+0x30}
      - {series: 'coflow_rack_exposed_flows{instance="good"}', values: 9+0x5 0+0x25}
      - {series: 'coflow_rack_exposed_flows{instance="bad"}', values: 9+0x30}
      - {series: 'coflow_lagging_witnesses{instance="good"}', values: 0+0x30}
      - {series: 'coflow_lagging_witnesses{instance="bad"}', values: 0+0x30}
      - {series: 'coflow_catching_up{instance="good"}', values: 0+0x30}
      - {series: 'coflow_catching_up{instance="bad"}', values: 0+0x30}
    alert_rule_test:
      - alertname: CoflowDataLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations:
              summary: Both copies of a stored flow are lost. Its job must compute it again.
      - alertname: CoflowRedundancyReduced
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations:
              summary: Stored coflows may not survive the loss of another host. Run `coflow doctor`.
      - alertname: CoflowRackLossExposure
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations:
              summary: Stored flows would not survive the loss of one rack. Run `coflow doctor`.

  - name: hosts that need an operator
    interval: 1m
    input_series:
      - {series: 'coflow_needs_init{instance="good"}', values: 0+0x30}
      - {series: 'coflow_needs_init{instance="new"}', values: 1+0x30}
      - {series: 'coflow_needs_recovery{instance="good"}', values: 0+0x30}
      - {series: 'coflow_needs_recovery{instance="isolated"}', values: 1+0x30}
      - {series: 'coflow_conflicting_histories{instance="good"}', values: 0+0x30}
      - {series: 'coflow_conflicting_histories{instance="split"}', values: 1+0x30}
      - {series: 'coflow_quarantined_coflows{instance="good"}', values: 0+0x30}
      - {series: 'coflow_quarantined_coflows{instance="recovered"}', values: 1+0x30}
      - {series: 'coflow_orphaned_flows{instance="good"}', values: 0+0x30}
      - {series: 'coflow_orphaned_flows{instance="holder"}', values: 1+0x30}
      - {series: 'coflow_needs_recovery{instance="split"}', values: 1+0x30}
    alert_rule_test:
      - alertname: CoflowNeedsInit
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: new}
            exp_annotations:
              summary: A host with an empty data directory waits for silent hosts. Run `coflow doctor` there.
      - alertname: CoflowQuorumLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: isolated}
            exp_annotations:
              summary: The host has no quorum. Start its witnesses, or run `coflow recover` if their disks are lost.
      - alertname: CoflowHistoriesConflict
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: split}
            exp_annotations:
              summary: The host has two histories, and serves no stored coflow. Run `coflow doctor` there.
      - alertname: CoflowQuarantine
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: recovered}
            exp_annotations:
              summary: Reads of some coflows fail with outcome_unknown. Run `coflow doctor` on the host.
      - alertname: CoflowOrphans
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: holder}
            exp_annotations:
              summary: Flows without a manifest will be erased after orphan_retention. Run `coflow orphans list`.
