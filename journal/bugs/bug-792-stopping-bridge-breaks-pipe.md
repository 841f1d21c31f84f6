# K792: A call that a stopping bridge had finished failed with "Broken pipe"

Status: fixed
Severity: other

**Found by** one failure of `test_sigterm_lets_a_running_call_finish` on a loaded machine.

**Symptom.** The client got `UNAVAILABLE` instead of its reply (N7).

**Cause.** By the code, the bridge closed both directions as soon as it had written the response. A write of the client that preceded its read then failed.

**Fix.** If the client has unread bytes, the bridge ends only its own direction, and waits up to 1 s for the client to close.

**Cost.** A stop takes up to 1 s more if a client does not read.

**Tests.** `ConnectionRelayTest.ClientCanWriteBeforeItReadsTheLastResponse` fails without the fix. The original failure was not reproduced.
