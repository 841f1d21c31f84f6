# K2201: A path that loses over 40% of its packets can be kept for good

Status: fixed
Severity: other (regression)

**Found by** the independent, model-run test of the fixes for releases and control traffic.

**Symptom** All paths between two hosts lose 60% of their packets for 3 s, and then only the path in use does. It still dropped 8,000 packets a second after 18 s, in three of three runs, and 3% to 42% of the gathers of each 3 s missed (O29).
Without the first 3 s the path is left at once, and no gather misses. Release 0.7.0 leaves it in both cases.

**Cause** Since the fix of [K1975](bug-1975-shallow-queue-stays-congested.md), `LossMeter` makes each Pong count as late by 100 ms once the host loses 40% of its datagrams. `SourcePortSelector::TryStartRound` starts no round behind a queue.
So unless the first test ends before the meter fills, the path's own losses prevent every test that would end them.

**Fix** A test of losses yields to a queue only if that peer's last Pong was really late. The budget of probes still bounds such tests in a congested network.

**Tests** `LossyPathTest.IsLeftOnceAnotherPortWorks`, and `network/heavy_loss_path_is_never_left`.
