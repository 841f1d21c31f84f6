# K72: large replies ended a client's gathers as `node_lost`

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom**: A gather of 100 replies of 8 MiB ended as `node_lost`, with its client's other gathers, although no node
had failed.

**Cause**: Replies had no backpressure, and the daemon closed a connection with 256 MiB of unread ones.

**Fix**: From 64 MiB of unread replies until half are read, the lead grants nothing to that client's gathers. Large
replies no longer count toward closing the connection.

**What failed**: Failing only the affected gather kept the connection, but still failed a gather within the limits.

**Cost**: A paused gather keeps its partly received replies until its deadline. Replies that need no grant still arrive,
so a gather fails with `resource_exhausted` at 1 GiB of unread ones.

**Tests**: `test_large_replies_wait_for_a_paused_caller` and
`ClientServerLimitTest.LargeUnreadRepliesKeepTheConnection`. The scripts are
`tests/reproductions/gather/large_replies_disconnect_caller.py` and
`tests/reproductions/clients/paused_job_loses_large_gather.py`.
