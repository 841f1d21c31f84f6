# Rare splits of priority

**Problem.** 10,000 campaign seeds were clean, but seeds 300,001 to 450,000 (simulator, b394f43) had 11
with a violation: two of P1 ([rival-attempts.md](rival-attempts.md)) and nine of P3.

| Seeds | Split | Cause | Change |
|---|---|---|---|
| 373801 | 824 ms | The one Receipt that reported a refusal was lost, and a bulk sender polls after 1 s | `DemotionRelay` repeats an early failure until it is acknowledged |
| 356306 | 1,206 ms | A restarted sender took a replayed Grant for the answer to its lost Offer | Data for a flow that is not offered gets a Receipt |
| 428562 | 372 ms | The request for a list backed off for 15 timeouts | The backoff is capped at 100 ms |
| 362420 | 332 ms | A lead with an old disk resumed a coflow that an earlier incarnation had orphaned | A recovering lead adopts the orphaned flag from a Report |
| 344955, 350755, 426944, 448823 | 289 to 821 ms | The checker: the stamping host held a backup and was itself cut off or paused | Its faults excuse its own stamps |
| 349282 | 214 ms | A restarted lead waited for a witness that was down | None |

Other commits changed these seeds' schedules meanwhile, so a passing seed proves little. Only the first
change has a directed test (`PriorityTest`).

## A host is not a role

Two of 100,000 later seeds (commit bc034d3) had one cause: a frame from the lead's host was taken for a frame of the lead.

| Seed | What happened | Change |
|---|---|---|
| 31032714, a split of 213 ms | The lead's host was also a shard behind a relay, and downloaded the 13 KB request from it. The gather ended early, and the download went on granting. Each grant renewed the relay's permission to send at the normal priority | A grant of request bytes renews nothing. The lead's own renewal has no bytes |
| 31043616, `P4/moved-success` | The lead's host was also a receiver, and relayed a success without the moves. A replaced receiver accepted its own flows | The moved receivers are a field of `Outcome` |

The first fix of the second seed copied the moves into the relayed frame, from the view. A restarted receiver has only its fact, and
a Receipt had no such field. In the outcome they reach every frame and fact, at no cost in bytes without a move. It also ended
the sender's query to the lead after each bulk success. Both kinds have directed tests, in `SenderTranscriptTest` and `MoveTest`.

## A replaced sender

Seed 44003731 (commit 8000ceb) split a priority for 223 ms. A duplicate `Send` took a flow over while its first sender was cut off, so
that sender lost the Receipt that made it a standby. It still had a grant, which waited behind other work at its port. The receiver told only
each flow's current sender of the demotion. It now remembers the senders that it has replaced, and relays a demotion or a miss to them too.

## A queued retransmission

Seed 61051692 (commit ac4b13e) split a priority for 428 ms. A repeated grant crossed the bytes that it requested. The receiver stored the
flow, and the retransmission waited 870 ms at the sender's port. Meanwhile the coflow was demoted, but the receiver relayed that only to the
senders of unfinished flows. `lab/experiments/relay-after-repeated-grant.patch` also relays it to the sender of a stored flow that had a repeated grant.
The seed then passes, but two tests of `OverloadTest` fail: overloaded racks fall to 67% on time, below the 70% required, and a slow CPU makes too little progress.
I suspect the added statuses, since an overload repeats many grants. The patch is not applied. Instead the queued retransmission expires, which adds no datagram (K9).

In seed 61023458 (258 ms) the lead, which was also the sender, restarted after a demotion. One witness was cut off and another
had restarted, so the read quorum was unverified, and recovery waited for the third witness (`kUnverifiedQuorumDelay`, at most 500 ms).
Until then the lead reported `pending`, and its host sent at the normal priority. That wait protects facts against a second lost disk.
The lead now repeats a demotion from its own disk meanwhile (K9).

## A late sender

A sender that starts seconds after a demotion sends its unscheduled bytes at the normal priority, unless a receiver has told it. Receivers
tell every sender that the list names. Another sender cannot know without a round trip. The response to its Offer demotes it, and an
unanswered Offer is repeated without payload after 40 ms. So that burst is no split of 200 ms, and it affects no data or status.

## Why the relay outlives the coflow

| Option | Verdict |
|---|---|
| Keep the retries in the receiver's coflow | Not built: a job releases a refused coflow at once, which frees them |
| Waiting senders poll every 150 ms | Not built: control traffic would grow with the deadline |
| **A table of its own, until the deadline** | Chosen. A miss at the deadline is not relayed, since senders stop then by themselves |

## Two related causes on real daemons

- **Late notices came mostly from the harness.** Its callbacks posted to a thread pool, and signalling
  that condition variable blocks until descheduled waiters have run. I had suspected page faults and the
  memory-map lock; a profile of context switches showed the futex. Crossed on a saturated machine had 112
  late notices before and 1 after (processes on one machine, one run each).
- **Path MTU probes kept a full port full.** They now wait for three losses of a large Offer: 0.014% drops
  on mixed before and 0.003% after, with the same on-time share (simulator, seed 211).
