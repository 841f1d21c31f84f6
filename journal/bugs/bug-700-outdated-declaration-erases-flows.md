# K700: One host's outdated `removed_host_ids` erases all flows of a reused id, with no disk lost

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the fixes of facts and witnesses.

**Symptom.** B4, S3. Host 5 of six is drained, removed and declared. A new host reuses the id, and host 0 misses that reload. All gauges are 0.
The new host receives six coflows, is killed 1 s after the last, and is down for `copy_retention`. Host 0 restarts with the current file, and then
host 5 with its intact disk. Every `Read` fails with `outcome_unknown`, the second copies are erased, and the gauges are 0. It failed in 2 of 2 runs.
With a reload of host 0 instead of its restart, the one run held.

**Cause.** From reading the code. Since the fix of K446, host 0 accepts a deputy's session for an owner that its file declares removed, so it becomes a witness.
`HandleRemovalTimeout` then erases the facts and keeps the watermark, which is how the owner's own erasures look. The deputy's next scan of host 0 spreads that
to the other witnesses, whose files list host 5 as a member. The owner adopts it, because its stored watermark is older than theirs.
`removal_timer` repeats from the old declaration, so it can also expire early in a shorter outage. K446 names this cost only for a wrong declaration.

**Fix.** No witness erases a removed owner's facts alone. Each voter reports `may_erase_facts` once its own file has declared the owner for `copy_retention`.
The elected deputy erases the facts only if all voters, and at least two, report it. One voter whose file has the owner is enough to keep them.

**What failed.** Resetting the watermark with a local erasure was rejected, since that reopens K446.

**Cost.** One flag in `WitnessState`, which 0.5.0 ignores. A declared host's remaining facts stay in memory while it has only one voter, or a voter is silent and cannot be replaced.
A voter's restart delays the erasure by `copy_retention`.

**Tests.** `QuorumTest.OneHostsDeclarationErasesNoFacts`, `history/outdated_declaration_erases_flows`.
