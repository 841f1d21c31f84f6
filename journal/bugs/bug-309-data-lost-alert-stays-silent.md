# K309: CoflowDataLost never fires if the receiver's replacement has another metrics address

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O22: CoflowDataLost never fires if the receiver's replacement has another metrics address. Prometheus (--prometheus) scrapes four hosts with packaging/prometheus/alerts.yml. A receiver and its holder lose their disks. The receiver is replaced by a machine at another address, and the scrape targets are updated. With --control, the replacement has the old address.

**Cause.** The rule needed two samples of the counter within an hour that differ. A node counts its losses just after its
start, so the first sample of a new address, or of a host that was away for an hour, already has them.

**Fix.** The rule also fires for a nonzero counter that was absent or different an hour ago, or whose node has restarted since.

**Cost.** A restart of a host with unreleased, lost flows repeats the alert.

**Tests.** "losses before the first scrape" in `packaging/prometheus/alerts_test.yml`,
`tests/reproductions/operations/data_lost_alert_stays_silent.py`.
