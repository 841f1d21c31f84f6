# U14: `runtime.Goexit` in a Go handler ends the process

Status: fixed
Severity: crash

**Found by** the design of the Go binding, whose manual forbade the call. `t.Fatal` makes it.

**Symptom** "fatal error: internal lockOSThread error".

**Cause** One handler of a service at a time runs on a thread of the library, and the goroutine of such a thread must not end.

**Fix** A deferred function fails the request, and then never returns: the new `coflow_abandon_handler_thread` starts a replacement, and blocks the thread. The service's later handlers all get goroutines.
A goroutine for every handler would take [2.4 times the CPU time](../go-binding.md#where-handlers-run), and since Go 1.14 no panic can cancel a `Goexit`.

**Cost** A service that has had such a call keeps one blocked thread, which holds its event loop's memory and descriptors, and its handlers are slower.

**Tests** `TestGoexitFailsOnlyItsRequest`, which ends the process without the fix.
