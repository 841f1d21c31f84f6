# K464: Restarting two replicas' gRPC servers in turn failed queued calls

Status: fixed

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: With graceful restarts, one host at a time, shards failed with "Connection refused" from a server that had
been serving again for a second.

**Cause**: The daemon retained the bridge's `unavailable`, and answered the lead's second pass with it.

**Fix**: The bridge passes a call to gRPC only while it is connected. Otherwise it answers with the new
`Request::Decline`, whose error the daemon does not retain. A call that gRPC has got may have run, so its error is still
retained.

**What failed**: Running every `unavailable` call again also repeated a handler that had done its work, which breaks the
promise that a repeated request runs once on a host.

**Cost**: A daemon of 0.5.0 takes a decline for an ordinary error.

**Tests**: `test_queued_calls_survive_the_stop_of_each_server_in_turn` and
`SenderTranscriptTest.RepeatedRequestRunsAgainOnlyAfterADecline`. The script is
`tests/reproductions/connectors/grpc_rolling_restart_fails_queued_calls.py`.
