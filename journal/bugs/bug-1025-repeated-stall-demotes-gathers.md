# K1025: A service that stalls repeatedly is avoided less well each time

Status: fixed
Severity: other

**Found by** an independent, model-run test on real daemons, before the release. The machine was heavily loaded.

**Symptom.** The handlers in one of three zones stall for 10 s, four times. Of 40 gathers in each stall, 0, 4, 8 and 11 miss, and 39 are demoted in all. In 0.6.0, 0, 3, 6 and 5 miss.

**Probable cause**, from the code and not traced. When a stall ends, `WorkerPool` takes the times of the stalled calls as samples of the handler's time. The next stall is then recognized only after seconds.
Meanwhile the host's plan rejects more calls than may move, so the gather is demoted, and a demoted gather has no hedges.

**Fix.** The model ignores a call that ran during a stall, or that was cancelled while other replicas overtook this one. The stall timeout, which doubled with each stall, no longer learns from the latter either.
No gather of the script then missed, and none was demoted.

**Tests.** `TrialTest.RepeatedStallIsAvoidedEachTime` and `tests/reproductions/gather/repeated_stall_demotes_gathers.py`.
