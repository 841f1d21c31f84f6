# K1974: A path that fails after congestion is not replaced for 25 s or more

Status: fixed
Severity: missed deadlines

**Found by** the independent, model-run test of the fixes for control traffic.

**Symptom** One host's datagrams have a delay of 100 ms and 10% loss for 6 s. Then the path from its own source port to one receiver fails. Every coflow between the two misses for 25 s, although its other ports work. Release 0.7.0 changes its port within 2 s.
After the longer route of K1971, they still missed after 50 s.

**Cause** `SourcePortSelector::TryStartRound` starts no search while `GetQueueDelay` is positive. Only a timely Pong clears that delay, and the failed path delivers none. It expires after four Ping intervals: up to 128 s.

**Fix** A peer's queue prevents a port search only for 1 s after its last Pong, or 64 ms for each host of a larger fleet.

**Tests** `ControlTrafficTest.APathThatFailsAfterCongestionIsLeft`, and `tests/reproductions/fleet/path_fails_after_congestion.py`.
