# Replies that overflow the lead's socket

**Problem.** In a closed loop with replies of 20 KB, 4% to 6.5% of them were lost and requested again. The kernel's counter showed where: 12,000 to 26,000 packets were dropped at the receive socket in 2.3 s.
The reply window could be twice the socket's buffer plus a round trip at the link's rate. Only a saturated loop limited reservations, and to 4 ms of its time, which is 7 to 17 MB. The socket holds 4.

Real figures are from `data_path_bench --aggregator-cpus 1 --bytes 20000 --hosts 7`, with embedded nodes on 8 CPUs of a busy VM. *Long path* is the simulator's `aggregator`
with a round trip of 3 ms, `jitter_us=1000` and a port buffer of 1 MiB, on seed 11.

| Option | Thousand flows a second | p99, ms | Dropped packets | Long path, % on time |
|---|---|---|---|---|
| Before | 57 to 74 | 56 to 81 | 19,000 to 26,000 | 96.2 |
| A window: 3/4 of the socket, plus what the loop reads in the base round trip and the handler's time | 80 to 84 | 15 to 16 | 280 to 600 | **33.5** |
| That, with the mean delay of the replies for the round trip | 81 to 86 | 15 to 16 | 370 to 780 | 90.4 |
| That, plus four deviations while the loop is not saturated | 64 to 75 | 18 to 19 | 660 to 1,600 | 94.8 |
| **`SocketPacer`** | 73 to 78 | 16 | 0 | Unchanged by construction |

A window needs the latency of the replies, and every estimate of it was wrong somewhere. The base round trip starves a path with jitter. The mean delay includes the lead's own
sends, so it grows with the queue that it should bound: the simulated slow lead dropped 20,000 datagrams. A window also needs a timeout for the bytes of dead hosts.

The pacer needs neither. It models the socket as a queue that drains at the loop's rate, and has no effect while that is above the link's. The rate is `CpuMeter`'s while the loop is saturated.
Otherwise it is the bytes for each second of busy time, and at least 12 Gbps. The age of the datagrams that the loop reads corrects a rate that is too high, and the replies that have arrived one that is too low.

The first gathers of a service all counted on the same room, because each reserved only the expected size. Where the socket is the limit, they now reserve a high estimate.
Doing that at every port made `SharedQuotaTest.LeadHoldsRequestsWhileRepliesWaitForMemory` fail, by a change of timing: once the window had stayed full, 111 requests left at once, and their replies exceeded their hosts' quotas of 8 MiB.

**The capacity at 200 shards of 20 KB had not fallen.** An earlier search had found 74 gathers a second, against 111 in 0.6.0. The same commit now had 118. At 130 a second, two alternating runs of each had a p99 of 77 to 78 ms against 79 to 89,
and 87 to 94 µs of the shards' time for a flow against 95 to 98. The search ends at the first rate with 1% of misses, so one stall of the machine lowers its result by a third.
