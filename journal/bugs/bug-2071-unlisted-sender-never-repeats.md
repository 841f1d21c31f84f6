# K2071: A host that sends in place of the listed sender does not repeat a lost Offer

Status: fixed
Severity: other

**Found by** the independent, model-run test of wide coflows, on real daemons. It is a regression of the [solicited Offers](../stored-flow-cost.md), and no release has it.

**Symptom** A repeated task sends its flow from another host. That one Offer is lost, and the coflow misses.

**Cause** The spec said that every flow has a listed sender, and each sender took itself for that one. The receiver asked only the listed host.

**Fix** A sender repeats its Offers as before, unless the lead has sent it the sum of its listed flows and that matches its own. With one receiver that frame would save nothing, so only shuffles omit their acknowledgements.

**Cost** One datagram for each sender of a shuffle that lasts for a fifth of its timeout. In the noisy simulator, a shuffle's flow needs 2.3 datagrams instead of 2.1.

**Tests** `WideCoflowTest.HostThatSendsInPlaceOfTheListedSenderRepeatsItsOffer`, `fleet/short_outage_makes_wide_coflow_miss`.
