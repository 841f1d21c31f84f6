# K1410: Killed joiners stop the directory's changes among the running hosts

Status: fixed
Severity: other

**Found by** the independent check of joining, before its release.

**Symptom** `UpdateService` returns, but some hosts do not have the change. After a planned move, their gathers fail with `kNotFound`, although every host that the move involves is healthy.
No reply is wrong, and the absent shard is reported. These runs had 12 listed hosts as processes on one machine, shards with one replica that kept moving, and six leads. Each row is one run.

| Trigger | Failed gathers |
|---|---|
| 6 of 18 hosts are killed | 0 |
| 12 of 24 | 35%, for 8 s |
| 60 of 72 | 33% to 100%, for 29 s |
| One embedded joiner a second ends without `close`, as by `_exit` or `SIGKILL` | 154 of 13,569 |
| Five a second | 28% in the first 12 s and 78% in the fourth. The records of dead hosts grew from 50 to 122 |
| Five a second, which leave cleanly | 0 of 13,612 |

The script has 12 leads. When its 60 joiners are killed, 64% to 92% of the gathers fail in three runs. **A clean stop of all 60 is not safe either:** gathers failed in seven of nine runs, up to 19% of them.
A second after the stop, 8 to 24 of the joiners were still listed as live, probably because their tombstones went to successors that were leaving too.

**Cause** Pushes and most digests go only to a host's four nearest successors, whether or not they run. A host probes only its four nearest predecessors, and needs at least 2 s to suspect one
before it probes the next. So a host whose predecessors are all dead gets no change, and dead records can arrive faster than they are removed. An embedded joiner binds a free port,
so each restart adds an id. `Serve` and `UpdateService` succeed after 2 s without a confirmation.

**Fix** A host checks that its pushes reach a running successor, passes them on past silent ones, and suspects those together; see [the design](../directory-dissemination.md#silent-successors).
The script then fails no gather, after a kill (0 of 252) or a clean stop (0 of 408).

**Tests** `tests/reproductions/fleet/killed_joiners_stop_directory_changes.py` and `MassFailureTest`.
