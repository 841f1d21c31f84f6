# K1823: One pause of a caller gets its later gathers refused

Status: open
Severity: failed queries

**Found by** the independent, model-run test of the clients.

**Symptom** After a pause of 0.7 s, about 80 gathers get `kRefused`.

**Cause** The client reports that delay with each new gather for as long again.

**What remains** Forget it once the client has emptied its input. No fix has been tried.

**Tests** `tests/reproductions/clients/one_pause_of_caller_sheds_later_gathers.py`, which is expected to fail.
