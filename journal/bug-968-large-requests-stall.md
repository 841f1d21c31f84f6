# K968: On a busy machine, gathers with large requests can be demoted needlessly, and then stall for a second

Status: partly fixed
Severity: other
Remaining: It still happens, about a tenth as often, if a busy host's port sends more slowly than its `link_mbps`, as the emulated port of `[shaping]` does when it lacks CPU time.

**Found by** following a lead of the independent, model-run tests, about stalls at 2% loss.

**Symptom.** B14: on shaped links, with requests of up to 1 MB and timeouts of 12 s, 2% to 5% of the gathers were demoted, and up to 3% waited for over 0.9 s. That happens as often without loss.
Without shaping none was demoted, in two runs. It was not run on an idle machine.

**Cause.** `UplinkMonitor` took two other delays between the copies of a probe for a queue at its uplink: the wait in its own socket, and the queue at the responder's port.
The latter is long if the responder wakes up late or has a slower link. The port then demotes large gathers, slows down, and grants demoted ones nothing for 1 s.

**Fix.** The monitor compares the times of arrival. A responder with a backlog of queries sets `is_responder_busy`, and its response is no sample; one of 0.5.0 does not.
In the script, 7 and 10 of about 1,780 gathers were then demoted, against 36 of 690. The responder computes its backlog from `link_mbps`, and a late emulated port loses time. That is the likely cause of the rest.

**What failed.** With grants withheld for only 200 ms, stored `racks` lost 1.8 points over four seeds.

**Cost.** An optional field in QueueProbe, and fewer samples. Over six seeds on 120 simulated hosts, `racks` has 81.7% on time against 81.2%, and stored 80.7% against 79.8%.

**Tests.** `UplinkMonitorTest.WaitInTheSocketIsNoQueue` and `BusyResponderTest` fail without the fix. Script: `gather/large_requests_stall`, expected to fail. It depends on the machine's load.
