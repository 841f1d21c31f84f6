# K1971: A path that has become longer counts as a standing queue for good

Status: fixed
Severity: missed deadlines

**Found by** the independent, model-run test of the fixes for control traffic.

**Symptom** The round trip among 8 hosts rises to 30 ms, with 2% loss and no queue. From then on about a quarter of the stored coflows with a timeout of 1 s miss. None misses on 0.7.0, or if the daemons start with that delay.

**Cause** `QueueMeter::min_rtt_` never rises, so every later Pong confirms a queue, and the Ping interval doubles to its limit: 2 s here, and 32 s with 2,000 hosts. One lost Ping or Pong then stops the retransmissions to that peer for so long, also those of short coflows and commits.
Gathers with replies of 50 KB miss too: 18%, against none on 0.7.0. A path of 120 ms or more counts as a queue from the start: with 140 ms, a failed path was not replaced for 25 s (K1974).

**Workaround** Restart the daemons.

**Fix** The path's round trip rises towards a lasting delay, up to 100 ms or twice `initial_rtt`. A shorter standing queue thus causes a backoff for only some round trips.

**Tests** `QueueMeterTest.ALongerPathIsNoStandingQueue`, and `tests/reproductions/fleet/longer_path_delays_retransmissions.py`.
