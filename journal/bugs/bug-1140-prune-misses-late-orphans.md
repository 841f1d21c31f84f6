# K1140: A prune missed copies that were about to become orphans

Status: fixed
Severity: other

**Found by** `operations/removed_host_stays_unreachable`, which failed in one of three runs on a loaded machine.

**Symptom.** After a receiver's removal and `coflow orphans prune --all` on every host, one host still held a copy, which then stayed for `orphan_retention`.

**Cause.** A copy for a removed receiver became an orphan only at its holder's next heartbeat, 256 coflows at a time. A partner that had just got its mirror
had no orphan for up to a second, although every host was repaired.

**Fix.** A reload marks those copies in slices, and a new copy for a removed receiver is an orphan from its start.

**Tests.** `OrphanTest.EachCopyForARemovedReceiverIsAnOrphanAtOnce`.
