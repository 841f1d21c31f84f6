# K100: A host that sends a demoted bulk coflow never learns that its link has recovered

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** A host that sends a demoted bulk coflow never learns that its link has recovered. Host 0 leads 5 small gathers a second and sends 2 GB with a 60 s timeout. Its link runs at 100 Mbps until the coflow is demoted, which takes about 6 s. The host then paces the idle link at 100 Mbps, and the coflow misses. The control has the same slow link and demotion, without the gathers after it.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/demoted_bulk_freezes_egress_rate.py`, expected to fail.
