# K242: On a full disk, a record that was never written counts as durable

Status: fixed
Severity: lost data

**Found by** a model's review of the code, and confirmed by a test of the store. It was not shown on daemons.

**Symptom** A witness's vote was reported as durable, and a power loss restored the previous one. With more votes in the
backlog, the power loss left none.

**Cause** While writes fail, `Log::DiscardDroppedAppends` omits the queued records of groups that have a queued drop. If
only a prefix of the backlog then fitted, the durable sequence passed the omitted record, although neither its drop nor its
replacement was written. The prefix could also hold the drop of a group without the omitted record that replaced it.

**Fix** The durable sequence stops before an omitted record until its drop is durable. A record without a payload is not
omitted if the drop of another group of its key follows it.

**Cost** On a full disk, records that follow an omitted one are confirmed later.

**Tests** `DiscardedAppendTest`.
