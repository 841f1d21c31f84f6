# Alert rules for Prometheus. They assume that the scrape job of the daemons is named "coflow".
# docs/monitoring.md describes each metric, and `make check-alerts` tests the rules.
groups:
  - name: coflow-services
    rules:
      # A job's own cancellations are neither successes nor failures. A gather that met its
      # required_reply_count has the miss_reason "enough_replies", which is a success.
      - record: service:coflow_outcomes:rate5m
        expr: sum by (api, user, service) (rate(coflow_outcomes_total{miss_reason!="cancelled"}[5m]))

      - alert: CoflowDeadlinesMissed
        expr: |
          sum by (api, user, service) (rate(coflow_outcomes_total{miss_reason="deadline"}[5m]))
            / service:coflow_outcomes:rate5m > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the coflows miss their deadlines. Run `coflow explain` on a lead.

      - alert: CoflowErrors
        expr: |
          sum by (api, user, service)
            (rate(coflow_outcomes_total{miss_reason=~"shard_failed|flow_failed|refused"}[5m]))
            / service:coflow_outcomes:rate5m > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the coflows fail or are refused. Run `coflow explain` on a lead.

      - alert: CoflowSlackLow
        expr: |
          sum by (api, user, service) (rate(coflow_slack_ratio_bucket{le="0.25"}[15m]))
            / sum by (api, user, service) (rate(coflow_slack_ratio_count[15m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the coflows use three quarters of their timeout. More load will cause misses.

  - name: coflow-hosts
    rules:
      - alert: CoflowServiceStuck
        expr: coflow_service_stuck_workers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Workers of the service are blocked in calls that have expired. Run `coflow doctor` on the host.

      - alert: CoflowNodeDown
        expr: up{job="coflow"} == 0 or coflow_process_is_responsive == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node is stopped or stalled. See its log.

      # On a nearly full disk, only the writes of large flows fail, so the gauge alternates.
      - alert: CoflowDiskFailing
        expr: coflow_store_is_failing == 1 or avg_over_time(coflow_store_is_failing[5m]) > 0.3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node cannot write. `coflow status` on the host names the cause.

      # A node counts its losses just after its start, often before its first scrape. The counter's
      # increase is then not seen, so a new or restarted node alerts with any loss.
      - alert: CoflowDataLost
        expr: |
          increase(coflow_flows_lost_total[1h]) > 0
            or (coflow_flows_lost_total > 0 unless coflow_flows_lost_total offset 1h == coflow_flows_lost_total)
            or (coflow_flows_lost_total > 0 and resets(coflow_datagrams_received_total[1h]) > 0)
        labels: {severity: critical}
        annotations:
          summary: Both copies of a stored flow are lost. Its job must compute it again.

      - alert: CoflowNeedsInit
        expr: coflow_needs_init == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A host with an empty data directory waits for silent hosts. Run `coflow doctor` there.

      - alert: CoflowQuorumLost
        expr: coflow_needs_recovery == 1 unless coflow_conflicting_histories == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The host has no quorum. Start its witnesses, or run `coflow recover` if their disks are lost.

      - alert: CoflowHistoriesConflict
        expr: coflow_conflicting_histories == 1
        labels: {severity: critical}
        annotations:
          summary: The host has two histories, and serves no stored coflow. Run `coflow doctor` there.

      - alert: CoflowQuarantine
        expr: coflow_quarantined_coflows > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Reads of some coflows fail with outcome_unknown. Run `coflow doctor` on the host.

      - alert: CoflowOrphans
        expr: coflow_orphaned_flows > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Flows without a manifest will be erased after orphan_retention. Run `coflow orphans list`.

      - alert: CoflowRedundancyReduced
        expr: coflow_unrepaired_flows + coflow_lagging_witnesses + coflow_catching_up > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Stored coflows may not survive the loss of another host. Run `coflow doctor`.

      - alert: CoflowRackLossExposure
        expr: coflow_rack_exposed_flows > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Stored flows would not survive the loss of one rack. Run `coflow doctor`.

      - alert: CoflowCapacityLimited
        expr: avg_over_time(coflow_bottleneck{resource!="link"}[15m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The labelled resource keeps the port below link_mbps. See `coflow status` there.

      - alert: CoflowEventLoopSlow
        expr: histogram_quantile(0.999, rate(coflow_event_loop_iteration_seconds_bucket[5m])) > 0.002
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node stalls for milliseconds. Check the host's CPU load and limits.

      - alert: CoflowPeersUnreachable
        expr: count(coflow_unreachable_peers > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some nodes cannot reach a peer. `coflow doctor` lists the silent hosts.

      - alert: CoflowDuplicateHostId
        expr: sum(increase(coflow_duplicate_host_reports_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Two running nodes use one host id. The peers' logs name it.

      - alert: CoflowUnauthenticatedDatagrams
        expr: rate(coflow_link_unauthenticated_datagrams_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A peer has another key, cluster file or version. Run `coflow doctor` on the host.

      - alert: CoflowRetransmissionsHigh
        expr: |
          rate(coflow_payload_bytes_retransmitted_total[5m])
            / (rate(coflow_payload_bytes_sent_total[5m]) > 1e5) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 2% of the host's bytes are sent again. Run `coflow doctor` there.
