# K464: restarting two replicas' gRPC servers in turn failed queued calls

Status: fixed

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: Shards failed with "Connection refused" from a server that had been serving again for a second.

**Cause**: The daemon retained the bridge's `unavailable`, and answered the lead's second pass with it.

**Fix**: It runs such a call again if the service has been registered since the call arrived.

**What failed**: Forgetting every such call at once gave a server that stays unavailable a further call for each gather.

**Cost**: A handler that answered `unavailable` can run once more after each new registration.

**Tests**: `SenderTranscriptTest.UnavailableCallRunsAgainOnlyAfterANewRegistration`. The script is
`tests/reproductions/connectors/grpc_rolling_restart_fails_queued_calls.py`.
