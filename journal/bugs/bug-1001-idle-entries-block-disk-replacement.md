# K1001: Listed hosts that do not run block the replacement of a disk

Status: fixed
Severity: other

**Found by** the [check with an operator](../operator-check.md). Release 0.6.0 does not have it.

**Symptom.** A cluster file has three daemons, and two entries for jobs with embedded nodes that do not run. A daemon that returns with an empty disk answers
`unavailable`, although all its witnesses respond. Its state is `needs_recovery`, and `coflow recover` then quarantines its flows without need. With two daemons, one such
entry suffices, and the intact daemon stops committing too.

**Cause.** A new directory needs responses from more than half of its 31 nearest hosts, which may know of a `recover`. Nothing tells it that a silent entry has no data directory.

**Fix.** It now needs only the [registrars](../registrars.md) that its set records, which have all responded with a data directory.

**Tests.** `QuorumTest.ListedHostsThatHaveNeverRunDelayNoDiskReplacement`. Script: `history/idle_entries_block_disk_replacement`.
