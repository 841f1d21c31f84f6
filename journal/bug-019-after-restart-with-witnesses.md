# K19: After a restart with witnesses down, intact flows are `unavailable` until those return or are declared removed

Status: open

**Found by** the checks of release 0.5.0.

**Symptom.** A host restarts while two of its three witnesses are down, or any other host of a cluster of two or three. `Read` of
its intact flows fails with `unavailable`, which names those hosts.

**Cause.** An old disk looks like an intact one. In a second run, the job has released the flow, only the silent hosts have
that commit, and this host has returned to an older disk. Both runs are inside the fault model, and this host sees the same in both. So
delivering the flow would undo a release.

**Fix.** None is possible within that model. A mark of a clean stop is in a backup too. The part about a host that never had a fact
is smaller: the first election of three hosts again needs only two.

A drained host counts as such a witness if it leaves a cluster of three undeclared, and the owner restarts before its witness set has changed. Only the
running owner knows of the drain. A record of it on a disk can be old too: the host may have been undrained since, and have the only other replica of a commit.

**Rejected designs.** Neither was built.

| Design | Why not |
|---|---|
| A mark outside the data directory, such as in `/run`, shows that the disk is the last one that this machine used | A replacement daemon on another machine can have released the flow meanwhile. A reboot also erases the mark. |
| `Release` waits for every witness, so that any one of them can answer for it | One silent witness then fails the releases of running hosts, in a cluster of three until it returns. A host whose witnesses are all down still waits. |

**Tests.** `QuorumTest.OnlyADeclaredRemovalWaivesAVote` shows the remedy.
`tests/reproductions/operations/restart_without_witnesses.py` and `operations/restart_just_after_undeclared_removal` are expected to fail.
