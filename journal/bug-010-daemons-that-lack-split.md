# K10: Daemons that lack CPU time split a priority for over 200 ms

Status: open

**Found by** the checks of releases 0.2.0 and 0.5.0.

**Symptom**: Senders of one coflow used two priorities for 250 ms on a saturated machine, and for 540 ms at idle priority. In the
script one receiver runs at nice 19 beside a busy loop while the lead restarts, and a split lasted 612 ms. One split of 209 ms
on 250 VMs has no diagnosis. Data and statuses are not affected.

**Cause**: A sender learns of a demotion from its receiver. A receiver that rarely runs needs several turns to get the lead's
status, and probably grants bytes at the normal priority in each of them; that was not traced.

**Fix**: None has been attempted. A receiver could stop granting while its last status from the lead is old, which would add a
query to the lead for each coflow and interval.

**Tests**: `tests/reproductions/status/starved_receiver_priority_split.py`, expected to fail. It depends on timing.
