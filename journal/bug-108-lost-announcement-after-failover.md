# K108: After a failover in the middle of a reply, one lost datagram is never repaired

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G5, G9: after a failover in the middle of a reply, one lost datagram is never repaired. The replica that sends a reply of 8 MiB is killed. The lead fails over, and a firewall rule drops exactly one datagram: the first full one from the other replica, which announces its reply. The control kills the replica and drops nothing. link_mbps = 100 only makes the transfer long enough to time the kill.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/lost_announcement_after_failover.py`, expected to fail.
