# K1950: The receivers of a demoted shuffle flood a silent or slow sender

Status: fixed
Severity: hang

**Found by** the simulator's test of control traffic.

**Symptom** Each receiver pings a sender that has not acknowledged the demotion about 33 times a second, until the deadline: 2,000 a second from 59 receivers.

**Cause** P3 needs a demotion within 200 ms of a heal, so that frame ignores the [backoff](../probe-intervals.md). A receiver cannot know that others tell the same sender.

**Fix** A host whose demotion is unacknowledged after 250 ms passes it to a proxy, and backs off. The proxy is the first host that responds in the hash order of the destination,
so all hosts choose the same one, whatever their coflow. They renew the request every 2 s, or 8 ms for each host, and resume their own interval if the proxy restarts or does not respond.
In the simulator the sender is offered 143 packets a second instead of 2,000.

**Rejected without being built** The lead as the only teller does not know unlisted senders, and leaves K1973. Relying on the senders' registration at the lead needs an urgent
registration, which would flood a dead lead.

**Cost** One frame and one capability. Hosts of 0.7.0 neither ask a proxy nor are one. If a proxy dies for good just before the destination's outage ends, the demotion waits for the next
renewal or background Ping; P3 counts only from the last failure's end.

**Tests** `DemotionProxyTest`.
