# K146: A reload ignores an outdated bind address

Status: fixed

**Found by** the independent, model-run test of operations
(`tests/reproductions/operations/reload_keeps_loopback_address.py`,
`tests/reproductions/field/own_address_change_is_ignored.py`).

**Symptom** After its own address changes, a host is unreachable, and a reload asks for no restart.

**Cause** The bind address is chosen only at the start.

**Fix** A reload computes the address that a start would bind, and asks for a restart unless the socket serves it already.

**Cost** None.

**Tests** `BindAddressTest` and `test_reload_reports_a_new_address_of_the_hosts_name`.
