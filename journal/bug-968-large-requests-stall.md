# K968: On a busy machine, gathers with large requests can be demoted needlessly, and then stall for a second

Status: open
Severity: other

**Found by** following a lead of the independent, model-run tests, about stalls at 2% loss.

**Symptom.** B14: with requests of up to 1 MB and timeouts of 12 s, 2% to 4% of the gathers were demoted, and up to 2% waited for over 0.9 s. That happens as often without loss.
It was not run on an idle machine.

**Cause.** Partly traced. A host that does not run between the two copies of a probe takes that time for a queue at its uplink. Its port then demotes large gathers, slows down, and
grants demoted ones nothing for 1 s. Real daemons have a further cause, perhaps a queue at the responder's own port.

**Fix.** None was kept. Subtracting the wait in the socket cut the simulated runs with such a stall from 4 of 14 to 1, but real daemons still stalled. With grants withheld for only 200 ms,
stored `racks` lost 1.8 points over four seeds.

**Tests.** Script: `gather/large_requests_stall`, expected to fail. It depends on the machine's load.
