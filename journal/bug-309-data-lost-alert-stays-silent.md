# K309: CoflowDataLost never fires if the receiver's replacement has another metrics address

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O22: CoflowDataLost never fires if the receiver's replacement has another metrics address. Prometheus (--prometheus) scrapes four hosts with packaging/prometheus/alerts.yml. A receiver and its holder lose their disks. The receiver is replaced by a machine at another address, and the scrape targets are updated. With --control, the replacement has the old address.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/data_lost_alert_stays_silent.py`, expected to fail.
