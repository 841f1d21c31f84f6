# K2072: A wide coflow misses long after an outage has ended

Status: fixed
Severity: other

**Found by** the independent, model-run test of wide coflows, on real daemons. It is a regression of the [solicited Offers](../stored-flow-cost.md), and no release has it.

**Symptom** An outage of 240 ms makes a coflow of 390 ms miss.

**Cause** While many Offers were absent, the receiver requested all of them, and so at intervals that doubled. The retries of a wide coflow's senders doubled without a limit too.

**Fix** Before the deadline, no interval exceeds four retransmission timeouts, within 40 to 100 ms. While many Offers are absent, the receiver requests four, and the others once one of those brings a flow.

**Cost** With the two other fixes, a saturated host in the simulator has 4.2 datagrams for each flow instead of 3.5. Before all these changes it had 12.2.

**Tests** `WideCoflowTest.ShuffleCompletesSoonAfterAnOutageOfOneHost`, `WideCoflowTest.FanOutCompletesSoonAfterAnOutageOfAReceiver`, `fleet/short_outage_makes_wide_coflow_miss`.
