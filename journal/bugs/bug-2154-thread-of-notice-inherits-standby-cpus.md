# K2154: A thread that a notice starts can use only half of the CPUs

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients, as a lead.

**Symptom** An `at_risk` callback that submits a task can start a thread of the job's pool. That thread keeps half of the CPUs for its lifetime.

**Cause** A thread inherits the affinity of its creator, and each standby thread has half of the CPUs.

**Fix** A standby takes all CPUs before it runs the job's code, and its own again before it waits.

**Cost** Two system calls before the first notice of a wake-up, and one after the last.

**Tests** `StandbyNotifierTest.AThreadThatANoticeStartsMayUseEveryCpu`.
