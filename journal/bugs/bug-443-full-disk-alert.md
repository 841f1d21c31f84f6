# K443: A full disk fails every coflow, but `CoflowDiskFailing` never fires, and `doctor` exits with 0

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O20, O21, O22. Another process fills a receiver's disk, and every coflow with a flow of 5 MB misses its deadline.
`coflow_store_is_failing` is 1 only while such a flow is being written, so the alert's `for: 1m` is never met. Between the
attempts `/health` returns 200, and `doctor` prints `ok` for `daemon` and only warns of under 1 GB free. With flows of 300 KB, the gauge drops to 0 every 15 s.

**Cause.** The write error ends when the failed blob or backlog is dropped, not when space returns. The rule tests the instant value.

**Fix.** A daemon also reports a full disk while its file system has under 1 MiB free, whether or not it writes. With more, only
large flows fail and the gauge still alternates, so the alert also fires if it was set for 30% of five minutes.

**What failed.** Counting only the blocks that any user may take reported a daemon that runs as root as full for good.

**Cost.** The alert can outlast the fault by up to 3.5 minutes.

**Tests.** `test_full_disk_is_reported_without_a_write`, "intermittent write errors" in `packaging/prometheus/alerts_test.yml`,
`operations/full_disk_alert_never_fires`.
