# K2070: A wide coflow misses if a receiver loses its list and its Offers

Status: fixed
Severity: other

**Found by** the independent, model-run test of wide coflows, on real daemons. It is a regression of the [solicited Offers](../stored-flow-cost.md), and no release has it.

**Symptom** A receiver is cut off for the first 60 ms of a coflow of 450 ms, which misses.

**Cause** The lead sent the list once, and the senders left the recovery to a receiver that did not know the coflow.

**Fix** The lead repeats the first flow of the list to each receiver until that reports. A coflow with one receiver acknowledges its Offers again, for the reason in [K2071](bug-2071-unlisted-sender-never-repeats.md).

**Tests** `WideCoflowTest.ShuffleCompletesSoonAfterAnOutageOfOneHost`, `fleet/short_outage_makes_wide_coflow_miss`.
