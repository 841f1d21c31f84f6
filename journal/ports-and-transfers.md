# Ports that see demands, and one DSCP for each priority

**Problem.** `Ingress` and `Egress` read the flows, views and outcomes of stored coflows directly, so gathers could
not use them. Three frames requested bytes. A demoted coflow used two switch queues at once, and first datagrams
used CS6.

## Decisions

| Question | Chosen | Alternative, and why not |
|---|---|---|
| What does a port see? | A `Demand`: sums of bytes and datagrams, a deadline and a status. It gets turns, and chooses its own flow | A queue of flows at the egress port, as before. Each change of the plan moved every flow of the coflow |
| Who owns a flow's first datagram? | The layer that owns the flow | A header in the data frame. Offers and replies share only the size and the checksum |
| How are proposals returned? | In a vector of the demand's owner | Callbacks, which re-entered the planner |
| How do `fair` and `srpt` work? | The policy ranks flows, and demands of equal order compete by that rank, in the loop that the product uses | A demand for each flow. The plan's rate limit would have weakened both baselines |
| `has_fixed_senders` | No effect | Pulls needed deferred Offers, a table of early pulls and exemptions from demotions. A gather's request is the same gain |

`varys` now serves rejected coflows on leftover bandwidth instead of blocking them. `fair` and `srpt` now have the
congestion control and the measured capacity of the product.

## Cost

I expected a loss from putting unscheduled bytes in the queue of granted ones, and demoted queries below bulk.
There was none. Simulator, seed 1, percent on time, with the stored coflows of 0.3.0 on top of either transport,
and without `has_fixed_senders`:

| | fanin | mixed | crossed | dense |
|---|---|---|---|---|
| 0.3.0 | 90.89 | 93.25 | 89.01 | 73.12 |
| Ports and transfers | 90.85 | 93.38 | 89.01 | 72.79 |

## crossed, with witnesses

The new stored coflows take 2.4 control datagrams a flow on crossed instead of 1.4. In 4 s, the busiest host
received 48 MB of a possible 50. Of those, the headers of 43,000 Offers were about 5.3 MB, and Reports and
acknowledgements of statuses about 2.7 MB. Simulator, two traces of 8 s (seeds 11 and 12); noise is about 0.3.

| Change | On time (%) |
|---|---|
| 0.3.0 | 88.2, 87.5 |
| The new core | 87.0, 86.1 |
| Acknowledgements of statuses wait longer for a datagram to share | 87.2, 86.4 |
| That, and a plan with 95% of the port | 87.4, 86.5 |
| That, and sizes estimated 1.5 standard errors low | 87.7, 86.5 |
| That, and flows up to 400 bytes over the allowance sent whole, instead of 200 | 87.7, 86.1 |
| The last row, sizes 1 standard error low, and Offers spread over 40% of the timeout | 87.2, 86.5 |
| The 400 bytes alone | 87.1, 86.3 |
| That, without the uplink monitor and the window for demoted queries | 87.3, 86.4 |
| That, and half of the time allowed for the commit | 87.4, 86.5 |
| **That, and no demotion sent for a small flow that awaits its first grant** | 87.9, 86.9 |

The last row was kept; the 400 bytes save 0.2 datagrams a flow. Nothing here approaches the target of 91.
[port-time.md](port-time.md) found that control datagrams that cost nothing would gain 1.9 points.
