# K721: The upgrade after a rollback ignores a release that 0.3.0 confirmed in between

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the store.

**Symptom.** A converted coflow is released on 0.3.0 after a partial rollback. After the next upgrade it is read again
(S9).

**Cause.** The conversion skipped every key that it had converted before.

**Fix.** The merge of [K760](bug-760-upgrade-skips-coflow-that-had-no-flow-yet.md) takes the whole and partial releases of both sides.

Once 0.3.0 has expired the tombstone, its directory simply lacks the coflow. A converted fact therefore keeps the sequence of the coflow's first
record. A log that ends before that is an older backup, and the flows are delivered. Any other log that lacks the coflow has either released
it or never had it, and can have the same bytes in both cases. The flows are then quarantined: `Read` fails with `outcome_unknown`, and
`allow_unknown_status` or `coflowd --confirm-unreleased` delivers them. A new log record keeps the end of the old log across restarts.

**What failed.** The first fix took every tombstone for a release. But 0.3.0 also writes one when a missed coflow expires, and that freed
a coflow which had completed before the rollback. Such flows are now quarantined too.

**Cost.** One option. A backup of 0.3.0 quarantines the converted coflows that it lacks if it is of an earlier disk and has a longer log, or if
0.4.0 or 0.5.0 converted them.

**Tests.** Script: `store/upgrade_undoes_release_with_expired_tombstone`.
A rollback is no longer supported: such a directory is refused, as in [K920](bug-920-rollback-redelivers-resumed-coflow.md), and the merge is deleted with its tests.
