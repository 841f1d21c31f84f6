# K144: Peers never return to a configured address

Status: open

**Found by** the independent, model-run test of field failures
(`tests/reproductions/field/learned_address_is_never_replaced.py`,
`tests/reproductions/field/idle_host_behind_nat_is_lost.py`).

**Symptom** A host stays unreachable after the source address of its handshake stops working.

**Cause** A learned address is reset only when the configured one changes.

**Fix** None has been attempted.

**Tests** Only the scripts above.
