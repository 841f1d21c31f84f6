# K72: Large replies ended a client's gathers as `node_lost`

Status: partly fixed

**Found by** the independent, model-run test of gathers
(`tests/reproductions/gather/large_replies_disconnect_caller.py`,
`tests/reproductions/clients/paused_job_loses_large_gather.py`).

**Symptom** A gather of 100 replies of 8 MiB ended as `node_lost`, with its client's other gathers, although
no node had failed.

**Cause** Replies have no backpressure, and the daemon closed a connection with 256 MiB of unread ones.

**Fix** The connection stays, and only a gather that gets a further large reply fails, with
`resource_exhausted` and the cause. Letting it complete needs backpressure from the client's socket to the
lead's grants, which was not attempted.

**Cost** A client that never reads keeps those bytes allocated until it disconnects.

**Tests** `ClientServerLimitTest.LargeUnreadRepliesKeepTheConnection`. The scripts show what is left.
