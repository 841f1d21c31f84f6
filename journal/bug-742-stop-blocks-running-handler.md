# K742: A planned restart fails a running call whose handler reads a flow or gathers 5 s after `SIGTERM`

Status: open

Severity: other

**Found by** the independent, model-run test of the fixes to planned restarts, the clients and Dask.

**Symptom**: A handler works for 6 s, and then reads a stored flow of 5 bytes, or runs a gather of a millisecond without
`parent`. If its daemon gets `SIGTERM` at the handler's start, the stop takes 9.5 s and the caller's gather misses. O11
and Q13 promise that running calls are answered for 10 s. Release 0.5.0 answers both.

**Cause**: In the second half of a stop, the fixes of K547 and K546 leave every `Read`, and gathers without a parent, to
the next daemon. The stop meanwhile waits for the call that waits for them. `ShouldLeaveUnanswered` does so even if the
client has no unwritten reply.

**Tests**: `clients/stop_blocks_running_handler`.
