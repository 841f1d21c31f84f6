# K1070: Gathers behind overloaded rack uplinks miss more often than in 0.6.0

Status: fixed
Severity: other

**Found by** a comparison of two builds on fresh seeds.

**Symptom.** In the simulator, `racks` had 1.0, 4.5 and 4.9 points fewer gathers on time with seeds 41 to 43. The whole loss was in the first 300 ms, in which the uplinks' buffers overflowed.

**Cause.** The hosts noticed the queue too late. Probes are up to 170 KB apart until the level rises, and the slowdown needs two of them. A busy port also hides most of a short upstream delay.
The buffers filled in about 50 ms, and the late slowdown then reached 15 times, which demoted gathers for another 150 ms.

**Fix.** A probe that has waited in any switch queue, the port's own included, restores the least spacing. That takes 1% more datagrams on `racks`.

Simulator, percent on time; the mean of seeds 41 to 46 over the first 0.5 s, and of 41 to 49 over 1.5 s. Each change is by itself.

| Change | 0.5 s | 1.5 s |
|---|---|---|
| 0.6.0 | 81.8 | 81.0 |
| None | 72.5 | 79.6 |
| **Any queue restores the spacing** | 81.7 | 83.1 |
| The same, only above 20% of a buffer; above 40% | 79.5; 73.6 | |
| Probes are always at most 4 or 2 spacings apart | 78.4; 82.9 | |
| A sample that the median does not confirm is followed by a probe at once | 73.3 | |
| The port explains only 70% of its busy time | 82.4 | |
| No median of three | 83.1 | |
| The plan feels only the root of the slowdown; at most a slowdown of 2 | 72.1; 72.5 | |
| The gain and the slowdown of 0.6.0 | 63.6 | |

The fix without the median has 84.9 over 1.5 s. It was not chosen, because one reordered probe would then slow a port fourfold. More frequent probes would cost every cluster three datagrams for each.

Earlier attempts had varied the gains, the slowdowns and the assignment of queues, and none helped: they all changed the reaction, and the fault was in the detection.

On the fresh seeds 81 to 86, the median and the worst are 83.7 and 82.4, against 81.6 and 78.3 in 0.6.0. As stored coflows they are 85.6 and 83.6, against 79.2 and 77.3.
Seven other cases of `compare_builds.py`, among them `fanin`, `mixed` and a wrong `link_mbps`, change by at most 0.2 on seeds 81 to 83.

**Tests.** `OverloadTest.HostsSlowDownBeforeUplinksOverflow`. Script: `gather/racks_lose_against_release`.
