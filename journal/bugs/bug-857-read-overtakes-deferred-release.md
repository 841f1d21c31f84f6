# K857: A `Read` overtook its client's deferred `Release`

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** After `Read` and `Release`, a second `Read` returned the flow again (A17).

**Cause.** The fix of K840 deferred only the `Release`.

**Fix.** Later `Read`s of that coflow are sent after it.

**Cost.** They also wait for the earlier `Read`. For other requests, see K940.

**Tests.** `SessionTest.ReleaseWaitsForEveryRepetitionOfAnEarlierRead` fails without the fix; it asserted the opposite order
before. Script: `clients/read_overtakes_deferred_release`.
