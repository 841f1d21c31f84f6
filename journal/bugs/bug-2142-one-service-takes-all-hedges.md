# K2142: One service's losing hedges leave another service none

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the data path, by reading the code.

**Symptom** A tenth of one service's calls are slow on every replica. Of another service's 30 gathers with a stalled replica at the same lead, 28 then miss (simulator).

**Cause** A lead had one `HedgeBudget`. The losing hedges took its tokens, and lowered the rate at which it fills to a twentieth.

**Fix** Each service has its own budget, like that for failovers.

**Cost** A rarely called service can no longer use the tokens of a busy one. It starts with 64.

**Tests** `HedgeIsolationTest.LosingHedgesOfAnotherServiceTakeNoTokens`. The lead's `DelayModel` is shared too, but `LateProcessesOfAnotherServiceDelayNoHedge` found no harm in that.
