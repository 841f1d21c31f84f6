# K2145: A job that connects for each stored coflow escapes shedding

Status: fixed
Severity: other

**Found by** a review of the shedding of stored coflows.

**Symptom** None of such a job's coflows is shed in an overload.

**Cause** `CreateSpec` sheds by the limits that its client has got, and the node sends those only after the client's first query.

**Fix** The clients of one process, daemon and user share those limits. A new process still starts without any, as the manual says. The daemon cannot send them with its hello, which libraries of 0.7.0 would reject.

**Tests** `ClientTest.ShedsByTheNodesLimitsAndDoesNotPassOnAShedSend`.
