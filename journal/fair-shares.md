# Fair shares between users, and protecting bulk by weight

**Problem.** Any user could win every eviction with a weight of 1,000,000, or with small coflows. Bulk had a
fixed half of each port: too much for an unimportant shuffle, and too little for one that needs 55%.

## Users

Separate queues for users, served round-robin, would break the deadline order even when everything fits; that was
not built. The order stays, and only the victim changes: it belongs to the user with the most port time in the
last second and in the plan, for each unit of `share_weight`.

Simulator, `--workload users --hosts 128 --duration-s 10`, seed 11: user 0 offers 30% of two ports, and user 1
offers 270% at the top weight. They have 86% and 64% on time.

## Bulk

A port compares a shuffle's weight with that of the same user's queries that its protection would displace. It
estimates those from the load and the weight of the last second, times 0.3 because victims are the largest
queries. That factor is a guess, not tuned. A shuffle that needs over half of a port is protected but stays
pending, because an admission would bind the port whatever queries come later.

Simulator, `--workload large-bulk`, same options: the shuffle needs 55% of its ports and is on time, and 66% of the
fan-ins beside it are.

A fault campaign then found a reply that starved for 900 ms. The protected share was a share of the clock, so on
a port that was slower than planned it was never used up. Queries now also earn a tenth of the protected time.

## Many coflows

200,000 open coflows without a flow made each Poll take up to a second, because all were planned. A stored coflow
now enters the plan with its first Offer, and a port plans 256 bulk coflows for each user at a time.
