# K1796: A rack's loss just after a zone cut leaves two healthy hosts without a quorum

Status: partly fixed
Severity: hang

**Found by** the independent, model-run check of clients' records.

**Symptom.** Promises Z1 and Z4. A cut between two zones of two racks heals, and one rack loses its disks 0.2 s later. Two other hosts need `coflow
recover`.

**Cause.** The simulator confirmed it. During the cut, an owner that reached three of its seven voters proposed witnesses in its own zone, two of them
in one rack. That change could not end, but every later election needed a quorum of those witnesses too.

**Fix.** No change begins unless half of the current voters respond. A change that is due still counts as a stall, so the error and its remedy are as
before. One case remains, and is part of [U4](bug-u4-both-disks-within-repair-time.md): after a cut of about 20 s, a deputy in the other zone has
moved the set to its two racks, until the owner moves it back at the heal. To the deputy the cut looks like the loss of a zone, after which it must restore three replicas.

**Why the rest has no fix.** With two racks left, three witnesses have a majority in one. Keeping a silent witness of the other zone instead leaves two replicas if that zone is really lost, and the next loss of any one of those
hosts then needs `coflow recover`, however much later it comes. The deputy cannot tell which of the two it is, and a cut that heals within seconds of a rack's loss is the rarer one.

**Tests.** `ZoneCutTest`, `history/rack_loss_after_zone_cut_loses_quorum`. For the remaining case, `KnownLossTest.RackLossAtTheHealOfALongZoneCutLeavesEveryQuorum` is expected to fail.
