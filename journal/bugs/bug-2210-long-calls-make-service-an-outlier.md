# K2210: A few long calls make a healthy service an outlier

Status: fixed
Severity: missed deadlines (regression in 0.7.0)

**Found by** a simulated comparison with 0.6.0, on traces that mix many short handler calls with a few long ones.

**Symptom** With two or three replicas at a utilization of 80% to 90%, the share on time was 2 to 4 points below that of 0.6.0.

**Cause** When long calls occupied every worker, the host reported a stall. The entry lasts at least 60 ms, and grows if stalls recur. Leads avoided the host after its workers were free again, and ran its long calls again on other replicas, which then stalled too.

**Fix** A stalled service still declines calls at once. It reports the stall only when another replica has overtaken one of its calls, or when the stall has lasted longer than a call can; see [mixed-handler-times.md](../mixed-handler-times.md).

**Cost** If no hedge is sent, the calls that a hung service has already acknowledged move after 600 ms, or twice its longest recent call, instead of after a few milliseconds. Until then, each new call costs the round trip of a decline.

**Tests** `HostHealthTest.LongCallThatOccupiesEveryWorkerMakesNoOutlier`.
