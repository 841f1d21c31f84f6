# K889: The `durability` campaign can restore the disk of a host that has become a cluster of one

Status: open
Severity: other

**Found by** seed 75800068 of the simulator's `durability` campaign. It fails at commit 6172504 too.

**Symptom.** `P1/lost-data` for three local flows of host 1, in a cluster of two. `Read` fails with `outcome_unknown`.

**Cause.** Host 0 has been draining for 38 s when the cluster file of host 1 omits it. That is the removal of a drained host, so host 1 goes
on without witnesses, and a cluster of one host keeps one copy. The flows are sent after that, and host 1 then returns to an earlier disk.
The campaign takes the omission for a temporary fault, and exempts no loss.

**Fix.** None was tried. The campaign should count that omission as a removal.

**Tests.** `status/campaign_restores_only_host`, expected to fail.
