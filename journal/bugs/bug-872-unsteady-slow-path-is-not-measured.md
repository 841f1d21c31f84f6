# K872: A slow path with an unsteady rate is not measured for minutes

Status: fixed
Severity: other

**Found by** `test_path_slower_than_link_mbps_is_named`, which timed out on a saturated machine.

**Symptom.** A path of a tenth of `link_mbps` was not named as the bottleneck, and its port kept planning at the link's rate,
while probes waited for up to 8 s.

**Cause.** A trace showed rates of 2 to 9 Mbps, because the shaped link stalls while its daemon waits for a CPU. An estimate
needed six samples in a row within a ratio of 1.3, which is meant to exclude jitter.

**Fix.** For a first estimate, samples whose probes all waited in one queue for over 100 ms need not agree. Sixteen runs at once
beside 16 busy loops on 4 CPUs took up to 59 s before, and ten took over 10 s. With the fix, two took over 10 s.

**Cost.** Jitter above 100 ms can be taken for a slow path.

**Tests.** `CapacityTest.SlowPathWithAnUnsteadyRateIsMeasured`, which failed without the fix.
