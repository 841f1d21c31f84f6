# K10: Daemons that lack CPU time split a priority for over 200 ms

Status: partly fixed
Severity: other
Remaining: A sender or lead that itself lacks CPU time is still late. So is an unlisted sender within 350 ms of the deadline, if its starved receiver still sends something every 100 ms.

**Found by** the checks of releases 0.2.0 and 0.5.0.

**Symptom**: Senders of one coflow used two priorities for 250 ms on a saturated machine, and for 540 ms at idle priority. In the
script one receiver runs at nice 19 beside a busy loop while the lead restarts, and a split lasted 612 ms. One split of 209 ms
on 250 VMs has no diagnosis. Data and statuses are not affected.

**Cause**: A sender learned of a demotion only from its receiver. A receiver that rarely runs needs several turns for the handshake with a
restarted lead and for its status.

**Fix**: If a receiver has not acknowledged a demotion after 100 ms, the lead itself tells that receiver's listed senders. A daemon
that gets no CPU time can still take longer to read it. The lead does not know the other senders, and a sender does not know whether it is listed. So
each sender registers at the lead if its coflow is still pending, with unsent bytes, 75 to 150 ms after a `Send` that had over 350 ms left.
With 200 to 350 ms left, it registers once its receiver has been silent for 100 ms. That adds no measurable datagrams to `crossed`; with 40 us for each datagram, three seeds lost 0 to 1.9 points in a prototype.

**What failed**: With a limit of 200 ms instead, stored `crossed` on 128 simulated hosts sent 5% to 7% more datagrams. It lost 0.2 to 0.5 points, and 4.5 to 6.1 with 40 us
of CPU time for each datagram (three seeds), so the fix itself overloaded the daemons.

**Cost**: One Status frame and its acknowledgement for each sender of a slow or dead receiver. A sender that registers costs its lead as much as a watching host.

**Tests**: `SlowRelayTest`, whose tests failed without the fixes. `LeadPriorityTest` drops these frames, so that it still tests the
receiver's relay. `status/starved_receiver_priority_split` held in 3 of 3 runs, but also in 2 of 2 without the fix, so it is no evidence.
`status/unlisted_sender_priority_split` stops the receiver of an unlisted sender. `status/unlisted_sender_of_short_query` does that with a timeout of 340 ms.
