# K146: A reload ignores an outdated bind address

Status: open

**Found by** the independent, model-run test of operations
(`tests/reproductions/operations/reload_keeps_loopback_address.py`,
`tests/reproductions/field/own_address_change_is_ignored.py`).

**Symptom** After its own address changes, a host is unreachable, and a reload asks for no restart.

**Cause** The bind address is chosen only at the start.

**Fix** None has been attempted.

**Tests** Only the scripts above.
