# K101: With a stale egress estimate, a lead's requests stop all of its host's replies, without end

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** With a stale egress estimate, a lead's requests stop all of its host's replies, without end. Host 0's link runs at 100 Mbps until its bulk coflow is demoted, and is then repaired; the job cancels that coflow. For 20 s, host 0 leads 250 gathers a second with 100 requests of 1 KB (220 Mbps). Host 1 asks host 0 for 500 bytes during the last 10 s of that load, and for 10 s on the idle cluster. The control has no slow link.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/stale_egress_rate_silences_host.py`, expected to fail.
