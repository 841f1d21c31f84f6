# Placement of voters

## The problem

A host's seven voters were the next ids. Ids usually follow racks, so four dead consecutive hosts disabled healthy ones, and every shuffle to those missed. The links of a host before thousands of ids that never run also grew without a bound.

## The design

[state-machines.md](../docs/state-machines.md#choosing-the-voters) has the rules. One function, `SpreadHosts`, picks each next host by four costs: a rack above its limit, a zone above its limit, the hosts of its rack, and those of its zone.
It runs on the labels alone to order 32 candidates, and again on the hosts that respond to give them their roles.

| Option | Verdict |
|---|---|
| Racks first, or zones first | Not built. With racks first, a zone with most racks gets five voters. With zones first, a zone of one rack gets two witnesses. The limits come first instead. |
| Look for a responding host in each zone | Not built. During a zone's outage every host would try all of its hosts in turn. |
| Always seven voters and 13 registrars | Built first. In about 20 of 900 `rack-loss` seeds, one large rack had half of them. A set now takes fewer, and 500 fresh seeds pass. |
| The hash order in every cluster | Not chosen. Up to eight hosts are all voters anyway, and their upgrade now moves nothing. The price: without labels, two adjacent ids are two witnesses of 2 of the other 6 hosts, against 1 in 7 for random ones. |
| A new capability bit | Not needed. A recorded directory id already shows that a voter is not of 0.6.0, also while it is down. |

Directed tests name witnesses by their ids, and 24 of them failed under the hash order. So `ScenarioTest` keeps the order of ids, by `is_hash_order_enabled`. The campaigns and `FleetTest` use the hash order.

## Results

Simulator, `FleetOperationTest`, no labels. A tenth of 2,000 hosts fail, and at that moment the operation starts on 40 others. The cells have the median and the worst of seeds 1 to 3; those for 10,000 listed hosts, of which 8,000 never ran, are seed 1 only.

| Operation | Hosts that have their quorum | The slowest of those serves after | The same among 10,000 listed |
|---|---|---|---|
| Restart | 97.0%, 96.8% of all | 60 ms, 60 ms | 60 ms |
| Disk replacement, on all 40 at once | 95.7%, 95.3% of all | 60 ms, 60 ms | 220 ms |
| Addition, with `coflow init` | 39, 39 of 40 | 2.1 s, 2.1 s | Refused, naming silent hosts: `init` needs most listed hosts |
| Removal of the failed hosts from the file | 97.0%, 96.8% of all; a running host needs less, and 39 to 40 of 40 served | 60 ms, 60 ms | 60 ms |
| `recover`, after two witnesses have failed too | 40, 38 of 40 | 2.1 s, 2.1 s | 5.0 s |
| Drain, 40 s after the failure (seeds 2 and 3) | 39 and 40 of 40 ended | 20 ms | Not measured |

Every host without its quorum named the missing hosts, except in a drain ([K1110](bugs/bug-1110-drain-waits-for-set-without-quorum.md)). A drain at the moment of the failure ended within 10 s on only 20 of 40 hosts (seed 1),
because it waits for the deputies of the failed hosts. That misses the target.

Real processes on one machine, one run each, in `tests/reproductions/fleet`:

| Script | Result |
|---|---|
| `rack_outage`, both layouts with labels | All 48 survivors complete coflows and a shuffle, without an operator |
| The same with consecutive racks and `--no-labels` | Holds only after `coflow recover` on the hosts that lost four voters, as about 5% of random sets do |
| `rack_removed`, both layouts | Holds. With three racks, a rack and one more host can be four voters, and those hosts needed `recover` |
| `grow_with_dead_host` | Four hosts serve 3.1 s after `coflow init` |
| `restart_before_absent_ids`, 16 of 10,000 hosts | `Read` succeeds within 0.1 s of a restart, also with an empty disk |
| `upgrade_moves_voters`, 24 hosts from 0.6.0 | 600 of 600 coflows complete, and each set moves only after its voters' upgrade |

Campaigns from seed 7400000: none of 3,000 `standard` seeds failed, nor of 500 each of `membership`, `many-disks`, `durability` and `rack-loss`.

## Costs

Thirteen links instead of seven first delayed the agreement on a priority after a 60 s partition of 400 hosts from 118 ms to over 200 ms, because a cut-off host kept adding links to silent ones. With seven links while it has no quorum
that took 175 ms, and with the hash order and its bound of 32 candidates 78 ms (`ConvergenceTest`, one seed). The cost of witnesses in other racks for a shuffle was not measured here.
