# K1823: One pause of a caller gets its later gathers refused

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the clients.

**Symptom** After a pause of 0.7 s, about 80 gathers get `kRefused`.

**Cause** The client reports that delay with each new gather for as long again.

**Fix** The first result that the node has sent after the backlog replaces the delay, once one gather has reported it for `coflow explain`.

**Tests** `CallbackDelayMeterTest`, and `tests/reproductions/clients/one_pause_of_caller_sheds_later_gathers.py`.
