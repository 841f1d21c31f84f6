# What `coflow recover` does to coflows

## The problem

A host without a quorum has a table that can lack any later commit. Release 0.6.0 used such tables as if they were current, and K1, K2, K763 and K903 were the
result: a release, a move or an outcome was undone. The table is now inherited by a new history, and the question was which of its facts may still be believed.

## The rule

A fact is believed if no later commit can have contradicted it.

| Inherited fact | A lost commit can have | Result |
|---|---|---|
| A release | Nothing | Kept |
| A manifest | Released it | Quarantined |
| A lead's fact of a running coflow | Ended or moved it | Dropped, so the status is `outcome_unknown` |
| A lead's outcome of a short coflow | Nothing, since no later incarnation decides | Kept |
| A lead's outcome of a bulk coflow | Superseded it, if it was never committed | Kept only if the receivers had acknowledged it |

`--assume-current` keeps the manifests and the outcomes, but still resumes nothing: a coflow that fails is repeated by its job, and one that ends twice is not noticed.

## Options for crash safety

| Option | Outcome |
|---|---|
| Quarantine the holdings after the catch-up | Rejected on paper. A crash in between leaves current-looking facts on the new witnesses |
| Compare each fact's version with the start of the history | Rejected on paper. Every later catch-up rewrites the facts that differ, under a new version |
| Transform each fact before its first write in the new history | Chosen. `InheritFact` is a pure function, so a repeated recovery gives the same result. `QuarantineTest` cuts the power at 40 points |

My first version also merged the other replicas' releases value by value. That was unnecessary: replicas of one history merge by version, which includes their releases.

## A coflow that is in no table

The transformation misses a coflow that still runs at another lead, and whose only fact here was a lost release. The lead sends its list again, the senders repeat
their flows, and the job reads what it has released. So the history also records when the recovering daemon started, and quarantines every holding of an older coflow.
The age comes from the lead's clock, with a margin of 20%. That can quarantine a coflow from just after the recovery, if its receiver restarts much later in its life.
The record lasts for the longest life of a coflow, and survives a reboot through a lower bound of its age, which is rewritten at doubling intervals.

## Missing flows

A receiver without a record cannot tell a flow that never arrived from one that it has forgotten (K790). The strict rule, that only a recorded list names a missing flow,
would have failed every `Read` with `flow_ids` on a receiver that was down during a miss, which the manual allows. A release is recorded until `retry_period` after the deadline,
so the absence of a record is evidence until then, given a lower bound of the deadline from the lead.

## Migration

Release 0.6.0 merged a directory of 0.3.0 with the host's facts, to support rollbacks. No rule for that was complete (K920), and it needed two quarantines and two
options. A host that has had facts now refuses such a directory. An unchanged copy of the converted one is still accepted as an old disk.

## Tests

With one mechanism disabled at a time, these directed tests failed in the simulator: 4 without `InheritFact`, 1 without its part for leads, 1 without the record of the
start, 4 without the rule for missing flows, 6 without the quarantine of an unconfirmed directory, 2 without the refusal, and 2 without the lifting.

## What failed

- Failing a `Read` as soon as its host needs an operator broke `EndedCoflowTest.ReadOfARunningCoflowOutlastsALongCatchUp`. A host cannot tell a lost quorum from
  an outage, so a `Read` of a coflow that can still be running waits for its deadline, as it does for a silent lead.
- Failing every `Read` with `allow_unknown_status` of a sealed manifest that lacks a flow broke `ReadDuringRepairTest`. Only a quarantined manifest now does that.

## Three suspicions of 0.6.0

| Suspicion | Result |
|---|---|
| After two daemons overlapped with one id, a `Read` gave `outcome_unknown` just after a successful `Send` | Reproduced in the simulator: the `Read` had reached the replaced daemon, which had no record. It now asks its witnesses before it says so, and fails with `unavailable` and the cause |
| After such an overlap, a successful coflow logged lost flows at every restart | Not reproduced in 300 simulated schedules of 31 coflows each (`DuplicateDaemonTest.RandomOverlapsLoseNoFlow` runs 20). It needs a holder to erase a copy on the word of a daemon that lacks the manifest, and such a copy is now an orphan, which the receiver fetches |
| Two hosts that 0.5.0 had filled stayed stuck after an upgrade | Reproduced on real daemons. It is [K622](bugs/bug-622-filled-witnesses-block-restart.md): 0.5.0 left no space for a vote. `Read` names the disk, and after 1 MiB is freed on each host, all 206 coflows were read and released |
