# K968: On a busy machine, gathers with large requests can be demoted needlessly, and then stall for a second

Status: fixed
Severity: other

**Found by** following a lead of the independent, model-run tests, about stalls at 2% loss.

**Symptom.** B14: on shaped links, with requests of up to 1 MB and timeouts of 12 s, 2% to 5% of the gathers were demoted, and up to 3% waited for over 0.9 s. That happens as often without loss.
Without shaping none was demoted, in two runs. It was not run on an idle machine.

**Cause.** `UplinkMonitor` took two other delays between the copies of a probe for a queue at its uplink: the wait in its own socket, and the queue at the responder's port.
The latter is long if the responder wakes up late or has a slower link. The port then demotes large gathers, slows down, and grants demoted ones nothing for 1 s.

**First fix.** The monitor compares the times of arrival. A responder with a backlog of queries sets `is_responder_busy`, and its response is no sample; one of 0.5.0 does not.
In the script, 7 and 10 of about 1,780 gathers were then demoted, against 36 of 690. The responder computes its backlog from `link_mbps`, and a late emulated port loses time. That was the cause of the rest: a log of the probes showed one responder whose responses
waited for 15 to 30 ms, three times in a row, while it reported no backlog.

**Second fix.** In the [fabric estimator](../fabric-estimator.md), a queue that only one responder's probes meet belongs to that responder. A responder also asks its link whether queries are waiting, and counts its backlog at the measured rate.
The limit on a query's size applies to the work that is due within a second. A port that withholds grants keeps probing, and resumes 300 ms after the last queue.

| Real processes, load average 40 to 80; demoted and stalled gathers | Timeout of 12 s | Of 1 s |
|---|---|---|
| 0.6.0 | 12 and 5 of 1,728; 5 and 4 of 522 | 5 and 0 of 720 |
| Only the earlier resumption, with the new gains | 96 and 0 of 612 | |
| All but the question to the link | 0 and 0 of 954 | 11 and 0 of 780; 17 and 0 of 654 |
| All | 0 and 0 of 1,776 | 0 and 0 of 1,542 |

**What failed.** With grants withheld for only 200 ms, stored `racks` lost 1.8 points over four seeds; the port sent no probes meanwhile. A level that follows the median of three samples still demoted 85 of 420, since one responder gave all three.

**Cost.** An optional field in QueueProbe, and fewer samples. Over six seeds on 120 simulated hosts, `racks` has 81.7% on time against 81.2%, and stored 80.7% against 79.8%.

**Tests.** `SharedLinkTest.WaitInTheSocketIsNoQueue`, `SharedLinkTest.QueueThatOnlyOneResponderMeetsIsNotShared`, `BusyResponderTest` and `DeadlinePolicyTest.OverloadedUplinkLimitsOnlyTheWorkThatIsDueSoon`. Script: `gather/large_requests_stall`. It depends on the machine's load.
