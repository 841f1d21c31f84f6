# K1970: After a short partition, a sender with many receivers stays idle for seconds

Status: fixed
Severity: missed deadlines

**Found by** the independent, model-run test of the fixes for control traffic.

**Symptom** One of 60 hosts is cut off for 1.5 s while it starts to send to all others. The coflow, with a timeout of 3 s, misses or completes in its last 60 ms. With a longer timeout it ends about 2 s after the heal,
although [the stated cost](../probe-intervals.md#costs) is at most 1 s at that size. Release 0.7.0 completes it 0.2 s after the heal.

**Cause** Every coflow with a timeout above 1 s retries as background work, however near its deadline is. The interval is twice the silence so far, so the delay can be twice the outage, and its limit is 100 ms for each awaited peer: 5.9 s here.
The Pong of one peer does not bring the Pings to the others forward, although it shows that this host's own outage has ended.

**Fix** The interval grows by an eighth of the silence in a small fleet, and by up to twice it in a large one. The first timely Pong of a silent peer also brings the Pings to all other silent peers forward.

**Tests** `ControlTrafficTest.SenderWithManyReceiversResumesSoonAfterItsOutage`, and `tests/reproductions/fleet/healed_sender_stays_idle.py`.
