# Slow hosts on 250 machines

## The question

On one machine, hosts are slow only where a test makes them so, and a round trip takes microseconds. Release 0.6.0 passed most such tests, and still missed
3 to 4 times as many gathers as bare UDP on 2,000 hosts. Do the budgets, the outlier table and the new admission close that gap when every machine loses a varying
share of its CPU time, and what causes the misses that remain? A gather of 250 shards meets almost every slow host of a small cluster, so that needs all 2,000.

## The first run

250 VMs of 4 vCPUs with 8 embedded hosts each, and the traffic of `gather_probe`. The median VM lost 0.4 vCPUs, and a fifth lost 1.5 to 2.7. Figures are percent on time, one for each run of 6 s.

| Replicas, gathers a second | 0.6.0 | Commit 6947e8a0 | Bare UDP | With a shared list of outliers |
|---|---|---|---|---|
| 3, 3,000 | 46 | 78.0, 81.4 | 78.6, 82.9 | 89.8 |
| 1, 1,250 | 13 | 41, 34, with 28 and 31 shed | 62, 58 | |

## The second question

The simulator's stolen time shows in a socket's delay, but a virtual machine's may not. Which evidence finds the slow hosts there (the socket's delay, late timers, or the leads' hedges), and how early must a hedge be?

One build switched between variants every 6 s, and the last 4 s of each period count. So each figure has about 12,000 gathers, and inherits some state from the period before. The noise moves a figure by several points.
Two clusters were used, of which the second was much quieter. The first shed up to 9% of the gathers in waves, so its column leaves those out of the misses; the second ran without shedding.

| Variant, 3 replicas | Misses on the first, % | Misses on the second, % | Median latency on each, ms |
|---|---|---|---|
| Bare UDP with a shared list, before and after | 13.6, 21.9 | 7.5, 4.5 | 50, 72; 36, 28 |
| Commit 41ad0c25 | 23.2, 34.3, 30.4, 19.2, 29.7 | 5.2 | 64 to 89; 35 |
| Hedges by the gather's own percentiles, a second hedge, and a budget of 10% | 33.8, 28.2, 29.6 | | 72 to 86 |
| Those, and leads tell a host of its silences (limit 10%) | 19.7 | | 52 |
| Those, and entries of up to 4 s | 11.7, 11.8 | | 45, 40 |
| **The same with a limit of 5%** | 7.4, 14.0 | 4.0, 4.9 | 35, 40; 26, 27 |
| Long entries, and the socket's delay against 1.5 times the leads' median, without silences | 10.8 | 6.8, 5.8 | 42; 36, 30 |
| The same, and late timers | 13.7, 11.4, 15.8, 10.4 | | 42 to 49 |
| Silences and the median together | | 5.5, 4.9, 4.8, 5.0 | 26 to 32 |
| Those without the changes to hedges | | 4.8, 6.1 | 31, 35 |

I had expected earlier hedges to matter most, and by themselves they gained nothing. The threshold of an outlier was the fault. It came from the mean deviation, which the slow hosts themselves inflated to 55 to 70 ms
against a median of 10. So only 77 to 174 hosts were listed, and each returned after 600 ms. With silences and long entries 585 were, and they were the right ones: of the fifth with the latest timers, over 90% at any time, and of the best 60%, under 3%.
Such trouble lasts for minutes. Three witnesses could not have used a lower threshold, since at 375 calls a second every host has three late ones in 600 ms. Only the host knows the share.

With 30% of the hosts listed, many shards have two outliers, and the rule that returned one of them cost 6 moves a gather instead of 1.6. It now applies only if most replicas of the gather are listed.

Late timers, the second hedge, the larger budget, a limit of 2.5%, entries of 12 s and not declining gained nothing, and were dropped.

**With one replica, the median's threshold and long entries did harm.** On the second cluster commit 41ad0c25 had 91.4, 90.5 and 89.0 on time without shedding, and bare UDP 86.0 afterwards. With both changes it had 68 to 80.
That is undiagnosed; a listed host's retries are delayed, and there is more gossip. So the median's threshold was dropped, and only silences, which need replicas, make an entry long.
The final combination was not run on machines. It is the bold row without the second hedge and the larger budget, with declines, and with those limits.

Most of the remaining misses with timeouts over 60 ms were led by a slow machine, or had a shard whose three replicas were all slow.

**Cost elsewhere.** In the simulator, `compute` with 3 replicas on 224 noisy hosts (seed 1) fell from 77.9 to 74.0. So both changes now apply only while the service's calls hardly wait for workers, which gave 76.3.
A zone's slow handlers that move every 333 ms left 98.6, 99.8 and 99.9 with seeds 7 to 9, against 99.6, 99.5 and 99.9 before.

## The third question

Does the combination that was kept, with the cheaper data path and the new admission, reach half of bare UDP's misses with three replicas, and come within 5 points with one?

These are runs of 6 s at commit 2195cb4b, in turn on one cluster, with seeds 11 to 13. The median VM lost 0.2 to 0.8 vCPUs, and the worst 2.4 to 3.
With three replicas 87.3, 94.3 and 88.5 percent were on time, against 78.3, 75.0 and 80.2 over bare UDP and 26.7, 32.6 and 40.4 in 0.6.0.
With one, 31.9, 55.3 and 36.0 were, against 66.7, 76.1 and 73.9, and 22.6 in 0.6.0.

**Three replicas: nearly.** The misses were 0.58, 0.23 and 0.58 of bare UDP's, and 0.45 over all three runs. The good run had half of the stolen time of the bare run before it, so it flatters us.
At most 0.4% were shed. Of the gathers with timeouts from 100 ms, 97% to 99% were on time, and of those under 30 ms only 14% to 44%. A flow took 136 to 151 µs of CPU time, against about 200 in the first run and 67 over bare UDP.

**One replica: no.** The runs were 35, 21 and 38 points below bare UDP, and shed 39%, 7% and 21%. So shedding is the largest loss, but not the only one: the second run lost 14 points more than it shed.
In it 7.6% of the requests were retries, of which under a tenth proved a loss. The next step is to shed only where that lowers the lateness, and then to find what delays the rest.
