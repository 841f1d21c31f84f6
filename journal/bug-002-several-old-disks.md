# K2: Several lost or restored disks undo releases and decisions

Status: partly fixed
Remaining: A release is still undone if the host and all its responding witnesses have lost it, and an outcome if no responding receiver, listed sender or watcher still knows it.

**Found by** the `many-disks` campaign of the simulator.

**Symptom.** Released flows are readable again, or a bulk coflow gets a second decision or outcome.

**Cause.** An owner and the witnesses that had a commit all lose it.

**Fix.** A lead that finds two of its three witnesses without a watermark resumes no coflow, so an unfinished one is `outcome_unknown`.
Without the campaign's exemption of `P2/conflict`, that lowered the failing seeds of 1 to 600 from 16 to 12. Those 12 were not all
diagnosed. Seeds 1123 and 88130477 pass, but other changes have altered their runs.

A resuming lead also polls its receivers and listed senders before it decides anything, and adopts the decision and the outcome that they, or any host's Report, name.
A receiver that is catching up does not acknowledge that poll, unless it already knows more than the lead (seed 2842). A sender names a
success while it holds a copy, and a miss while that is among its last 4,096; it keeps both only in memory. Applied to commit bc1f499, that makes seed 217 pass.

An owner adopts the releases of a witness that it compares only after its catch-up, and has a replaced witness keep its replica until then.
That shortens the wrong answer, but cannot prevent it. It adopts only records of the same attempts, and never the mere absence of a fact.

**Still open.** These cases remain; see also "Beyond the fault model" in `docs/guarantees.md`.

| Case | Why |
|---|---|
| Every disk that had the commit is old | The disks are those of a run in which power failed before the commit, and there the same answer is required. No fix is possible. |
| The other hosts have forgotten the coflow, `retry_period` after its release | Their state is that of hosts that never got its list or flows. |
| The holder has no copy of a flow whose release is undone | The same holds if the flow is unreleased and the holder has lost its disk. This is then the last copy. |
| Witnesses of a cluster of two or three are empty | Inside the fault model, one can have lost its disk while the other was never filled. |
| Only a sender that `Open` did not list, or the job of one that has restarted, still knows the outcome | Any host can be the first, and no disk has what the second knew. The polled hosts hold what they would after a power failure before the commit. |
| A disk from after the backups returns, and the epoch was not raised (K903) | Its watermark looks like that of a daemon that has replaced the owner, so it erases later facts. |
| The only host with the commit is silent | It cannot be told from a lost one, for which nobody may wait. When it returns, its releases are adopted unless their records had expired. Its outcomes are not. |

**The campaign's exemptions** were five whole checks. A violation is now exempt only if the simulated disks show that a loss took the last replica of
a flow, manifest, release, status or erasure of that coflow; see `DiskLossExemptions`. That is judged for the coflow and receiver, not for the
single flow or moment. Leaks are not exempt, once the ended coflows that the hosts list have been released. Seeds 1 to 3,000 pass, so each
wrong answer in them follows such a loss. The rules were refined on those seeds; later seeds found K839, K888, K901, K902 and K917. These are reported too, at commit 6172504,
but no host can tell them from a run inside the fault model:

| Seed | What happens | The run that looks the same |
|---|---|---|
| 71001062 | `P1/two-attempts`. All three disks of the cluster lose a success. The coflow then misses, and its partial result has an attempt that the success had rejected. | Power failed at the time of the two old disks, and the third host lost its disk. |
| 75050073 | `P1/read-after-release`. Of three hosts, one gets an empty disk, and the receiver and the other witness get disks from before the release of one flow. | The same, with no release. |
| 75470065, at cb24813c | `P1/incomplete`. All three disks lose a success before one receiver's job has read its flows. | Power failed before the success. |
| 75460017, at cb24813c | `P2/conflict`. The lead, the new receiver of a move and their witnesses lose the move and the success. The old receiver's poll response names neither, a minute after the end. | Power failed before the move. |
| 75650077, at a54c1577 | `P1/false-release`. All three disks lose a success, and the coflow misses. After `missed_retention`, `Read` fails with `not_found`. | Power failed before the success. |
| 75120192 | `P1/read-after-release`. A lead loses all replicas of a running coflow, and starts a new history. A receiver releases that coflow, and the record expires. It then gets an old disk, which has the flow and the lead's first history, so the coflow resumes. | A wrong cluster file made the lead start a second history, and the receiver had not sealed its manifest. |
| 75750164, at d9ff6ca9 | `P1/lost-data`. The lead of a short coflow and the two witnesses that had its success lose their disks within 115 ms of it. The lead is also a receiver, and its `Read` fails with `outcome_unknown`. Other receivers know the success, but the lead has lost their ids with it. | Power failed before the success. |
| 75600140, at 0ec7a2e0 | `P3/split`. Of three hosts, the lead and one witness commit a success during a partition, and lose their disks. The coflow resumes as admitted. All senders use that one priority, but the checker counts from the first ending. | Power failed before the success. |

**Cost.** After two witnesses have lost their disks, a lead that restarts before it has refilled them ends its running bulk coflows. A bulk coflow
resumes one round trip later, or an eighth of `outcome_timeout` later if a receiver or a listed sender is silent or catching up.

**Tests.** `QuorumTest.LeadThatMayHaveLostASuccessDoesNotMissTheCoflow`, `RestoredLeadTest`, `LostCommitTest`.
`tests/reproductions/operations/restored_cluster_undoes_release.py` and `tests/reproductions/status/many_disks_seeds_fail.py` are expected to fail.
