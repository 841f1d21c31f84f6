# K2118: A shard that moves during a short outage of a lead is absent after the heal

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients, versions and connectors, in a load with moves and pauses.

**Symptom.** A lead receives no datagrams for 1 s, while a shard moves between two other hosts as the manual describes. Gathers that start after the heal get `kNotFound` for up to 1 s, although the shard was served throughout:
after every such outage, with 3, 5 and 16 hosts. 0.7.0 has it too. In the load, a lead that was also the old host did the same once after a pause.

**Promise.** A move fails no query, and a shard gets `kUnavailable` if the lead cannot know that it is unserved. The manual's exception, K1954, covers only the changes that cut-off hosts make.

**Cause.** The lead misses both pushes, and only the next digest repairs them. The old host refuses the call with `kNotFound`, although its own directory lists the new host (`Directory::ExplainRefusal`).
The lead reports that refusal, although it contradicts the lead's copy of that host's record.

**Fix.** A refusal of a call by id is `kUnavailable` while the directory lists any replica. A lead that misses only the first push has no refusal to go by, so a change that follows lost datagrams
makes its directory uncertain until a digest agrees with it. Cost: a shard whose last process has just ended is `kUnavailable` until that host's record arrives.

**Tests.** `AbsenceTest.ShardThatMovesDuringAShortOutageOfTheLeadIsNotAbsent`. Script: `operations/move_during_short_outage_of_lead_makes_shard_absent`.
