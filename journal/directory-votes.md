# Directories vote, and nothing waives a vote

## The problem

Four passes of fixes had left 8, 6, 3 and 6 open bugs that lose data, so patches did not converge. Most had one shape. A coordinator lacked a quorum and guessed: that its host was new, that the
vote of a removed or drained host could be waived, that an empty or restored disk could vote, or that two histories could be merged. Each fix narrowed a guess, and the next pass found a run in which the narrower guess was
wrong too. K903 and K764 even needed opposite epochs from an owner with the same disk, the same cluster file and the same responses.

## The design

[state-machines.md](../docs/state-machines.md#changing-the-witnesses) has the rules. A set names directories by their [ids](directory-id.md), its quorums depend on nothing else, and only unanimity or an
operator starts a history. Where the daemon cannot know, it fails with the remedy.

| Deleted | What does its job now |
|---|---|
| Votes that were waived for removed, drained and foreign hosts; `may_leave`, `may_have_drained` | A drain's last step is a joint change. Anything else is `coflow recover`. |
| `is_verified`, the 500 ms wait for the last witness, the rules for replicas without a watermark, `MayHaveLostCommits` | The directory id. A replica with a damaged fact changes the id under which it votes, so it needs no rule of its own. |
| `IsOwnerNew`, `MaySilentHostsHaveSet`, `last_initial_host_id`, the write quorum of a first election | Unanimity, or `coflow init`. |
| Provisional, merging and forked histories | Two histories stop the owner. `coflow recover` supersedes both, in the field in which 0.6.0 lists merged histories, so voters of 0.6.0 follow it. |
| The rewrite of the facts of 0.5.0 | Their earlier directories are not named. |

`src/core/replication` did not shrink: it had 4,291 lines and has about 4,750. About 500 of them are the two commands, and about 120 explain a missing quorum.

## Results

Simulator, seeds 1 to 400 of each mix, judged by the checker that exempts only an undeclared rollback together with a second disk fault. The second row also has the orphans and the quarantine, without which
`recover` would not be safe, so these figures do not separate the three. These are the seeds on which the change was developed.

| Failing seeds | `durability` | `many-disks` |
|---|---|---|
| The coordinator of 0.6.0 | 39 | 57 |
| This design | 0 | 0 |

With real daemons, `operations/mixed_releases_change_witnesses` holds: clusters of 3 and 5 hosts lose disks after each step of a rolling upgrade from 0.6.0, and one host recovers from a replica of 0.6.0.

## A recovered owner that loses its disk again

The voters of the old history can return without knowing of the recovery. If the new ones are silent then, an owner with an empty disk sees exactly what it sees after an ordinary disk loss, and would undo the
releases of the new history. So either `recover` or that owner must hear from more hosts than its own voters.

| Option | Verdict |
|---|---|
| The recovered owner keeps telling the old voters | It narrows the window, and does not close it. |
| `recover` must reach half of the old voters | It may know only an outdated set, and is needed most when they are down. |
| `Release` fails in the new history until every listed host has stored it | A large cluster always has a host down. |
| `recover` stores its first set on half of all hosts, and a new directory asks most of them | A disk replacement would wait for a thousand handshakes. |
| **The same on the 31 nearest hosts** | Chosen. A restart waits for nobody else, and in a cluster of up to eight hosts these are the voters. |

[Recorded registrars](registrars.md) have since replaced this. Its price: once half of those hosts are down, a replaced disk waits until they return or leave the cluster file, although its set has moved to running hosts. Release 0.6.0 served such a host.
`WitnessChangeTest.FlowsOutliveSixWitnessesThatAreLostInTurn` shows that. The overlap of the two quorums is exact only while the 31 hosts stay the same and have data directories. An owner that returns with the
directory that it had before the recovery, moved back and not copied, is not covered either. It equals an undeclared rollback.

## No inherited flow escapes the quarantine

The first set of a recovered history names only the owner, and the witnesses join by an ordinary change after the catch-up. Naming them at once would be four round trips faster. But they would be a read quorum while
they had only some of the facts, and a second disk loss would then drop manifests without an error. An inherited fact keeps its old version until it is rewritten with its quarantine, so a crash needs no other record.
`DirectoryVoteTest.NoFaultDuringARecoveryLeavesAFlowUnquarantined` cuts the power, or empties the disk, every 0.5 ms.

## Wrong guesses

- **That directory ids made the wall clock in the epoch unnecessary.** Without it, an undeclared rollback of three disks lost the coflows that were completed afterwards, which 0.6.0 kept. Two lives of a cluster that both
  began under 0.5.0 were also ordered wrongly. It is back, without its exceptions.
- **That an owner without facts needs no heartbeats.** Waivers had hidden that its voters die unnoticed. In 9 of 100 `membership` seeds such a host needed `recover`. A heartbeat every 15 s left 3 of 150, in which the owner
  itself was down. Its deputy now sends them too, and every 9 s, so that a takeover and a replacement end within `host_loss_timeout`.
- **That any second history must stop the owner.** One witness that was restored from a very old backup then stopped a healthy host. A restored directory has no vote, so its history cannot go on, and a history that has had facts
  now overwrites it.
- **That a drained host can leave a set as soon as its other work has ended.** If the other witness had died a moment earlier, the joint set waited for that one for good. The last step now waits while a witness is lost.
- **That a recovered owner should override every history that it meets.** The model allowed that. It would discard the true history after a wrong `init`, so only the histories that `recover` has seen are superseded.
