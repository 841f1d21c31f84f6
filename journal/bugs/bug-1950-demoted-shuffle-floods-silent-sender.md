# K1950: The receivers of a demoted shuffle flood a silent or slow sender

Status: open
Severity: hang

**Found by** the simulator's test of control traffic.

**Symptom** Each receiver pings a sender that has not acknowledged the demotion about 33 times a second, until the deadline: 2,000 a second from 59 receivers.

**Cause** P3 needs a demotion within 200 ms of a heal, so that frame ignores the [backoff](../probe-intervals.md). A receiver cannot know that others tell the same sender.

**What remains** The lead alone could tell the listed senders at that interval, while the receivers back off. That needs a capability bit, and a rule for a lost lead. It has not been tried.

**Tests** `ControlTrafficTest.DemotedShuffleSparesAPausedSender`, which is expected to fail.
