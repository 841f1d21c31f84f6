# K587: Jitter of 2 ms still starves the only gather of an idle port

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** B14: on otherwise idle CPUs, 7 of 183 gathers that need 70 ms of the port missed a timeout of 1 s, in two
of three runs. With a fixed delay, none of 719 did. On busy CPUs, the script of K111 failed in one of three runs.

**Cause.** In the simulator, 5 of 320 such gathers missed, and a trace of `UplinkMonitor` showed two causes. Its estimate
of the jitter was 0.2 to 1 ms: it was the maximum of a few delays, less the time for which the port was busy. One
response beyond that raised the overload level by up to 3.5, which demoted the gather. The port then withheld its
grants. Probes are spaced by received bytes, so no further sample came, and the level stayed for 1 s.

**Fix.** The whole delay of a reference counts as jitter, and a queue must exceed twice the estimate. A port that has seen
jitter and withholds grants probes every 30 ms. It withholds them for at most 1 s after the last sample of a queue.

**What failed.** With those probes on every port, `OverloadTest.MostQueriesCrossOverloadedUplinksInTime` had 68.8% on
time, and needs 70%; four other seeds changed by -1.5 to +0.8 points.
A port that has seen no reordering has no reason to doubt its level, so it sends none.

**Cost.** An upstream queue below twice the jitter is not seen. Jitter still demotes about one simulated gather in 500,
which then completes.

**Tests.** `JitteredPortTest.OnlyGatherIsNotStarved`. Script: `gather/jitter_still_starves_gather`. At a load average of
90 to 145 on 32 CPUs, 9 of its 124 large gathers missed, and 24 of 100 in its control, so those lacked CPU time. At a load average of
about 75, with a first version of the fix of K865, none of 279 missed in three runs.
