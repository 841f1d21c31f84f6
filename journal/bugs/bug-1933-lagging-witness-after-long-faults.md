# K1933: After overlapping long faults, `lagging_witnesses` stays above 0

Status: open
Severity: other

**Found by** the simulator: seed 45000119 of `durability`.

**Symptom** 180 s after the last fault has healed, one host still counts a lagging witness. Release 0.7.0 fails that seed in the same way.

**Cause** It is not diagnosed.

**What remains** No fix has been tried.

**Tests** `tests/reproductions/status/lagging_witness_after_long_faults.py`, which is expected to fail.
