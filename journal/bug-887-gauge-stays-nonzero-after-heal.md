# K887: After long, overlapping faults, `lagging_witnesses` can stay at 1

Status: open
Severity: other

**Found by** seeds 74030091 and 74070101 of the simulator's `durability` campaign.

**Symptom.** O5. One host still reports a lagging witness 180 s after the heal. In both seeds, that host's witnesses change while the hosts
restart one after another. At commit 43173b6, the first seed fails too, and the second passes.

**Cause.** Not diagnosed.

**Tests.** `status/gauge_stays_nonzero_after_heal`, expected to fail.
