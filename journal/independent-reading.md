# An independent reading of stored coflows

**Question.** Can a newcomer explain how an attempt is accepted and recovered? The reader was a language model that
had written none of the core. It read [state-machines.md](../docs/state-machines.md), most of `src/core/status` and
`src/core/retention`, and the facts in `src/wire`. It also had the design's requirements, but no other page about
this protocol. No person has repeated the exercise.

## The explanation

**Acceptance.** The receiver puts the first verified attempt of each flow in its manifest, syncs the bytes, commits
the sealed manifest at its witnesses and reports. When all receivers have reported, the lead commits the success and
announces it. Only then do Receipts tell the senders whose attempts are in the manifest, and they keep the second copies.

| Failure | Recovery |
|---|---|
| The receiver has an empty disk | It merges its facts from two witnesses, finds every flow of its manifests missing, and requests each from its holder. Only bytes with the manifest's checksum are stored. |
| It has an old disk, after a release | The witnesses' release supersedes the old fact. If they have erased the release, their watermark erases the old fact too. The bytes are then unreadable without a new list, which a finished lead never sends. |
| The holder is lost | If it restarts, the receiver offers it every shared flow. If it stays silent, the receiver records another holder and copies the flows there. Should the receiver lose its disk before that copy ends, the heartbeat of any host that still has the flow leads to it. |
| The lead restarts | It catches up, and repeats a recorded final status. A running bulk coflow resumes with fresh reports. A short one has an unknown outcome. |

## What was unclear, and what changed

All five could be explained, but these points needed the code. The page now states them.

| The page | The code |
|---|---|
| Did not define attempt, incarnation, success, sealed, short or bulk | |
| Did not say what keeps a restarted receiver from changing an accepted manifest | It needs a FlowList that names its new incarnation. This is the central safety argument. |
| Said that recovery drops bytes that no manifest names | They are suspended, and a running coflow uses them again. |
| Said that Receipts tell holders of a partial release | Only the release of the whole holding frees either copy. |
| Said that manifests never change after a success | Their holders and release flags do; their attempts do not. |
| Did not say that a release is erased, or why that is safe | It is erased after `retry_period`, and the watermark stands in for it. |
| Had no account of a lead's restart, and lacked transitions of `HoldingState` | |

## Bugs that the reading found

Each gave the status `complete` and a read without the flows. Scripted orders of datagrams in the simulator reproduced
both; the random campaign had not reported them.

1. **A success was adopted without the facts that it depends on.** Catching up ended with two scanned witnesses, but
   kept the pages already merged from the third. If only the third had an uncommitted success, the lead adopted it
   without its list of receivers or its own manifest, which were on later pages. Facts are written in dependency order
   but scanned in id order. A replica is now merged only when its scan ends, in the order of its versions.
2. **A delayed status released moved flows.** After one move, the lead told any other host that it received no flows.
   If that datagram arrived after a second move to that host, the host released the flows that it had already reported.
   A running lead now sends a count of 0 only to a host whose flows were moved away.

Both were found by listing every place that frees bytes, and asking how old or partial its evidence can be.
`UncommittedSuccessTest` and `DelayedStatusTest` failed before the fixes, and pass now.
