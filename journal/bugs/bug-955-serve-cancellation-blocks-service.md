# K955: Cancelling many programs blocked `serve` for seconds

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** After a gather with 256 running programs was cancelled, the service answered nothing for 2.8 s (L1).

**Cause.** The search of K942 ran in the cancel callback, once for each program, and read two entries of `/proc` for every other program.

**Fix.** The callback only stops the program's process group. Another thread searches once for all the programs that wait.

**Cost.** One more thread in `serve`.

**Tests.** `ProcessTreeKillerTest` fails if the calling thread searches. Script: `clients/serve_cancellation_blocks_service`.
