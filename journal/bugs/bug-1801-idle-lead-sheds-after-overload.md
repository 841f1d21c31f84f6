# K1801: After an overload, an idle lead refuses gathers for three timeouts of the departed job

Status: open
Severity: failed queries

**Found by** the independent, model-run test of the data path.

**Symptom** A job with timeouts of 5 s overloads its lead and exits. Short gathers of that service are then refused for 15 s.

**Cause** A refused gather gives the shedder no sample, so the last delay lasts until it expires.

**What remains** Admit a probe query when there is no fresh sample. No fix has been tried.

**Tests** `tests/reproductions/gather/idle_lead_sheds_after_overload.py`, which is expected to fail.
