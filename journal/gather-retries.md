# When a lead asks a shard again

**Problem.** A shard counted as overdue six deviations after the mean handler time of its service. If queries differ tenfold in
cost, that is after the deadline of a cheap one, so one lost datagram made it miss. And a call that waits for a worker looks
like a lost one. Retries were limited to a quarter of the replies, which slow calls used up before a loss had its turn.

## Options

| Option | Verdict |
|---|---|
| This gather's own mean and deviation, from its first replies | The fastest handlers answer first, so all other shards seem late. It is used once half have answered |
| Ask every late shard when the slack runs out | Workers run calls by deadline, so on a busy service many end just then. It costs two datagrams for each, and delays every repair |
| A retry budget from the lead's measured loss rate | One more estimator, and a flag in each reply. The budget would still go to the wrong shards |
| **Ask all of the last few late shards; of many, ask a sample that grows with each loss found** | Chosen, and the only one built |

A host's backoff across gathers began at its first retry, and held the second for 8 ms. At 2% loss, one gather of 100 shards in
five needs a second retry, so the backoff now begins at the third timeout in a row.

## Result

Simulator at 10 Gbps, tuning seed 11. The first two rows compare with the commit before this change, and the others with 0.4.0.

| Workload | On time before, % | After | Retries a flow before | After |
|---|---|---|---|---|
| compute | 95.5 | 95.5 | 0.019 | 0.008 |
| compute at load 0.7, with 0.1% loss | 95.3 | 98.4 | 0.018 | 0.010 |
| 100 shards of 2 KB within 20 ms, with 2% loss | 99.6 | 100 | 0.061 | 0.063 |
| The same within 50 ms, with 8 KB requests | 99.8 | 100 | 0.059 | 0.062 |
| `uniform` with 2% loss | 99.7 | 100 | 0.059 | 0.059 |

The second row still misses about a point. My guess is that a lost request hides among calls that wait for a worker until the
deadline is near.

## Large requests

A request of 8 KB crosses two hops as six datagrams each, so at 2% loss a fifth of the shards need a repair. A gap waited for the same
timeouts as a silent sender, although later bytes had arrived. Timeouts are 50 ms, and the loss is 2%.

| On time, % | 0.4.0 | The changes above | Gaps granted again after half a stall timeout |
|---|---|---|---|
| 300 shards at 1 Gbps | 90.0 | 100 | 100, and p50 falls from 20 to 13 ms |
| The same with a round trip of 1 ms, and 0.5 ms of jitter | 23.3 | 26.0 | 78.0 |
| 32 shards at 100 Mbps, 83 gathers a second | 82.5 | 30.5 | 96.3 |

The last row's fall to 30.5 is only partly explained. The smaller window made the lead pace its requests in frames of a few shards, each with
its own upload; whole relay groups gave 40.0. The rest is probably uploads repeated by earlier retries, on ports that are nearly full.

With 32 embedded nodes on one machine at 1 Gbps, and before the last change, 0.4.0 and this version both had 99.0% to 99.8% on time, with and without large requests.

## Grants that expire in a worker's queue

On compute, a third of the replies are ready after their grant has expired. Each costs an announcement and a grant, which is 0.66 of
the 4.2 datagrams a flow; a reply window a hundred times as large changes that by only 0.06. Renewing the grants of all unanswered calls through
the relays would cost one datagram for each call and each 80 ms, so about as many for calls that wait up to 300 ms. It would move that work from
the lead to the relays, but make a gather periodic. It was not built.

## Timeouts that shrink with the time left

I traced a case like the one above that had 78%: 150 gathers of 300 replies of 2 KB, with 8 KB requests, a 50 ms timeout, a round trip of 1 ms,
0.5 ms of jitter and 2% loss. I had blamed the loss of a flow's last datagram. That was the smallest of three causes.

1. A fifth of the requests need a repair, which gives the network's delay a long tail. Six deviations of it were 15 to 20 ms, so a shard
   had two attempts. Each attempt fails about one time in ten, and each gather has a dozen shards that need one.
2. The lead ignored a reply's second datagram when its first was lost, although that proves the loss.
3. A lost last datagram waited for a stall timeout and a retransmission timeout, about 8 ms.

Simulator with shedding off, tuning seeds 11 and 12; the rows with the final form have seeds 11 to 14.

| Change | On time, % |
|---|---|
| None | 67.7 |
| 1 alone: a retry waits for at most a sixteenth of the time left | 95.3 |
| The same with an eighth | 95.7 |
| 2 alone: a later datagram causes a retry at once | 81.0 |
| 3 alone: the probe waits for at most a thirty-second of the time left | 78.3 |
| All three | 98.5 |
| All three, and a backoff of at most a quarter of the time left instead of half | 99.7 |
| **The same, with 1 and 3 only while the port has spare time** | 99.5 |

Without the last condition, `fanin` on 200 Mbit/s links without DSCP, with a 2 ms round trip and 1 ms of jitter, fell from 92.2% to 89.3%.
Its replies wait in the port's own queue, and every needless retry repeats a datagram of 9,000 bytes. With the condition it has 92.3%.
Resetting a shard's backoff when its host reports a missing request made no measurable difference, and was not kept.

A shard still ignores a request's bytes when the frame that offers them is lost. It could ask its relay at once, but the relay would have
to keep that frame.

The first version of "spare time" looked only at the port. When every host's CPU was offered twice its capacity, the short timeouts fed the overload, and the goodput was 42% (median of
seeds 1 and 2). A node whose event loop is saturated now has no spare time, which gives 91%. The lossy case is unchanged.
