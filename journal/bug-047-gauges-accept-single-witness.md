# K47: Beside a draining host, the gauges are 0 although a lost host's manifests are on one disk

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O5: beside a draining host, the gauges are 0 although a lost host's manifests are on one disk. Of three hosts, host 1 drains and keeps running, and host 0 is lost. Once `coflow metrics` shows the repair gauges as 0 on hosts 1 and 2, host 2 gets an empty disk. Host 1 has a copy of the flow at that time. With --control, host 1 does not drain.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/gauges_accept_single_witness.py`, `tests/reproductions/operations/drained_cluster_depends_on_one_host.py`, expected to fail.
