# K1100: A second `recover` inherits the wrong facts

Status: fixed
Severity: wrong answer, and lost manifests

**Found by** reading the code, before any release had it.

| Trigger | Effect | Fix |
|---|---|---|
| A host without facts loses power right after `recover` has synced its new history, and a stale replica is reachable at the next `recover --assume-current` | The empty table had no watermark yet, so it did not count, and a released flow was readable again | The table of an interrupted recovery outranks the histories that it supersedes, even if it is empty |
| The power fails within that sync | The host's own watermark could be gone, with the same effect. That needs a tear between two log frames, and was not reproduced | The table keeps its watermark until the new history is stored |
| A replica from an earlier life under 0.5.0 has a higher epoch than a manifest of the current life | Both have history 0, so its watermark erased the manifest, and the flows became orphans | A replica shows no erasure to one whose watermark has a later epoch |

Two lives cannot be ordered if neither has run under 0.6.0 or later. The flows of the loser are then orphans.

**Tests.** `QuorumTest.PowerLossDuringARecoveryLetsNoStaleReplicaUndoARelease`, `ReplicaMergeTest`.
