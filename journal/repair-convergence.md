# Returning to exactly two copies

**Problem.** A repair could loop for ever (K1707, K1730), and every outage added copies that only a release freed (K1844), until they blocked repairs (K1845). The fault campaign found neither,
because its coflows are released soon and its hosts have space.

## The search for a holder

The manifest's holder served three purposes: the host that has the copy, the host that is monitored, and the position of the search. So a silent candidate restarted the search, and a
manifest forgot a holder before its successor had anything (K1723). The position is now in its own table, which no event resets. An open manifest still names the candidate at once,
because none of its flows is acknowledged.

Choosing only among the links that respond would miss a host with space outside them. So those come first, and then the whole hash order.

## Finding surplus copies

| Option | Result |
|---|---|
| The receiver tells a replaced holder to erase | It does not know the partners of mirrors, and a restart forgets whom it has replaced |
| Heartbeats compare counts | A count for each coflow and holder costs a table entry on the path of every flow, and 40 of them exceed the smallest MTU. Totals differ under any load |
| Each host asks about each copy after an event | Chosen. It reuses the handover of a drain, and costs about as much as the offers after a restart |

Only the last was built. A holder that still hears its receiver notices no event, so the receiver responds to its heartbeats with a notice. A routine pass covers the rest.

## The evidence for the erasure

A query frees a copy only if all of these hold:

1. The manifest names another holder, which has just confirmed a synced copy. If that is in the receiver's rack and the asking host is not, they exchange their roles first.
2. The receiver has the flow, its log is durable, and that manifest is committed. For a released flow, the committed release suffices.
3. A write quorum still has the receiver's ballot. The manifest is usually unchanged, so its commit alone would not expose a replaced daemon.
4. The response echoes the time of the outstanding query, and no offer of the copy has arrived since. The time of the whole coflow's last renewal would not do: two hosts that each
   have both kinds of copies would cancel each other's queries.
5. The holder repeats its mirror, if it still has one. Otherwise it could count the erased copy as its partner's when the receiver fails again. Release 0.7.0 does not, so nothing is freed for such a holder.

A copy that shares a log record with others stays on the disk, and a restart restores it. The pass after that start frees it again. The campaign's checker counts such a copy as erased from the moment at which
its host erases it, until that host has it again; see [The campaign of operations](operations-campaign.md#surplus-copies).

## Leads

| Lead | Result |
|---|---|
| The walk may cycle among full hosts | It stopped before five consecutive lost links. Fixed with K1730 |
| A new holder is committed before it has the copy | Reproduced, and fixed with K1723 |
| A deleted blob gets no mirror without a quorum | Reproduced, and fixed with K1724 |
| The notice of `undrain` is lost | A coordinator now asks a draining witness at each heartbeat; `QuorumTest.OwnerLearnsOfAnUndrainWhoseNoticeIsLost` |
| `doctor` accepts racks of 2, 2 and 1 hosts | It now names the lone host; `RackCheckTest.NamesTheOnlyHostOfOneOfThreeRacks` |
| `doctor` reads the gauges without a heartbeat | It now sends one, as `drain --rack` does. The stale result needs thousands of hosts, and was not reproduced |
| U42: 11 flows stayed unrepaired in an upgrade of 32 hosts | It has not recurred, and its logs are gone. The loop of K1730 fits its symptom, but that is unproven |
