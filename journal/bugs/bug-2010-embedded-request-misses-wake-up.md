# K2010: A request to an idle embedded node can wait for ever

Status: fixed
Severity: hang

**Found by** `CApi.GathersOnLocalCluster` under AddressSanitizer, which hung in about one run of 200.

**Symptom** `Serve` on a new embedded node does not return, and all threads sleep. Any signal or event ends the wait.

**Cause** The loop briefly holds the node to list its hot state, after it has decided to sleep. A request that arrives then is left to the holder, which posts a task. A task that the loop's own thread posts sends no signal.

**Fix** The loop checks its tasks again before it sleeps.

**Tests** `EventDispatcherTest.RunsATaskThatIsPostedJustBeforeItSleeps`.
