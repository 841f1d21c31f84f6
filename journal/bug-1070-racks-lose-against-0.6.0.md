# K1070: Gathers behind overloaded rack uplinks miss more often than in 0.6.0

Status: open

**Found by** a comparison of two builds on fresh seeds.

**Symptom.** In the simulator, `racks` has 1.0, 4.5 and 4.9 points fewer gathers on time with seeds 41 to 43.

**Cause.** Unknown. Seed 42 has 76.6% in 0.6.0, and 76.2% with the retry budget and the outlier table. It has 72.0% with the fabric estimator and the later
limits on retries, which were not separated. The estimator alone had gained 2.1 points with seeds 1 to 3.

The whole loss is in the first 300 ms, in which the uplinks' buffers overflow. In seed 42, 240 gathers of that time are on time, against 351 in 0.6.0; of the later ones, 1,448 against 1,396.
Seeds 71 to 73 are 0.1 points below 0.6.0 on average. None of these changes helped seeds 42 and 43, which have 73.8 and 78.5 against 76.6 and 80.3:

| Change | Seeds 42 and 43 |
|---|---|
| A gain of the level of 8 or 15; of 60 | 74.2, 78.2; 70.9, 75.3 |
| A gain that rises with the fill; with the loss | 62.9, 66.9; 64.2, 65.1 |
| A slowdown of 5 for each unit of fill; of 20 | 75.8, 76.7; 73.6, 78.3 |
| A slowdown of 0 for each unit of loss; of 10; of 25 | 70.5, 74.5; 73.1, 76.6; 73.8, 75.1 |
| No trials for a policer | Unchanged |
| A queue is never assigned to the port; never to one responder | 73.9, 77.6; 74.1, 78.5 |
| Demoted gathers are served until the level is 0.5 | 73.0, 76.3 |

I had expected a higher gain to help, as 0.6.0 has 120. The deleted `PortMeter` and the acknowledgements of calls (2.0 control datagrams a flow, against 1.7) were not tested.

**Tests.** Script: `gather/racks_lose_against_release`. Also, `lab/targets/compare_builds.py build-release-0.6.0/build/bin/coflow build/bin/coflow core/racks --seeds 41 42 43` exits with 1.
