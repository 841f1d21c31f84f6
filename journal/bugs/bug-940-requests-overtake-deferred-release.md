# K940: Other requests overtook a deferred `Release`

Status: fixed
Severity: other

**Found by** a model-run comparison of the manual with that of 0.5.0.

**Symptom.** A job whose quota was nearly full issued `Read` and `Release`, and opened its next coflow at once. That coflow was
refused, and a listing still showed the released bytes (A17). Both worked in 0.5.0. With the fix of K857, the manual named an exception to
the order of requests.

**Cause.** Since the fix of K840, the node knew nothing of such a `Release` until the `Read` had its result.

**Fix.** The library sends a `PendingReleaseRequest` in its position. If that coflow has ended, a list or a flow of the same user that needs its
storage waits instead of being refused. It is refused if the `Release` fails or its client disconnects, so the quota is never exceeded. A listing that shows such
a coflow is repeated after the `Release`. The exception is deleted.

**What failed.** Two designs were rejected unbuilt. Holding all later requests deadlocks a job that sends the coflow's flows after its `Read` and
`Release`. Refunding the storage early exceeds the quota for good if the job then crashes.

**Cost.** Two more small frames for each such `Release`. A daemon of 0.5.0 takes them for the status request of a shed coflow, and so still refuses
the next coflow; upgrade the daemon before the job's library.

**Tests.** `PendingReleaseTest`, `SessionTest.NodeKnowsOfADeferredReleaseUntilItsResult`, `.ListWaitsForAnEarlierDeferredReleaseOfAnEndedCoflow` and
the script `clients/open_overtakes_deferred_release` fail without the fix. `ReleasedMessagesTest.PendingReleaseIsTheStatusRequestOfAShedCoflow` fixes the encoding.
