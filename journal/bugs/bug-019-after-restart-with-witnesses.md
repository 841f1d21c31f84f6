# K19: After a restart with witnesses down, intact flows are `unavailable` until those return or are declared removed

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom.** A host restarted while two of its three witnesses were down, or any other host of a cluster of two or three. `Read` of its intact flows failed with `unavailable`, and the only
remedy was to declare those hosts gone for good. A drained host that left a cluster of three undeclared had the same effect.

**Cause.** A block device that was rolled back looks like an intact one, and so does a directory that another daemon has replaced meanwhile. Only the silent hosts may know of a later release.

**Fix.** The error stays, since the host cannot know. It now names `coflow recover`, and with `--assume-current` that makes the flows readable at once, without the silent hosts; see [directory-votes.md](../directory-votes.md).
A drain ends only after every set has dropped the host, so its removal needs no declaration.

**Rejected designs.** Neither was built.

| Design | Why not |
|---|---|
| A mark outside the data directory, such as in `/run`, shows that the disk is the last one that this machine used | A replacement daemon on another machine can have released the flow meanwhile. A reboot also erases the mark. |
| `Release` waits for every witness, so that any one of them can answer for it | One silent witness then fails the releases of running hosts, in a cluster of three until it returns. A host whose witnesses are all down still waits. |

**Tests.** `DirectoryVoteTest.AssumeCurrentServesTheFlowsOfARestartedHost`, `QuorumTest.NoRemovalWaivesAVote` and `QuorumTest.DrainedHostNeedsNoDeclaration`. Scripts:
`operations/restart_without_witnesses` and `operations/restart_just_after_undeclared_removal`.
