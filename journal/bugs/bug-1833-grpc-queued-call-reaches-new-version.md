# K1833: A gather for v1 completes with the reply of a v2 server

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the connectors.

**Symptom.** A busy server is replaced in place, with `version=v2` on `--updates` in between. Calls that were waiting for `v1` get the replies of the new server.

**Cause.** The retired registration kept the calls that the node had delivered ahead, and passed them to the pool when workers became free.

**Fix.** Each registration has a generation, and the pool neither sends nor repeats a call of an earlier one. Such a call is declined, and fails over.
If the shard has no other replica, it now fails with `UNAVAILABLE` even if the new server has the same version.

**Tests.** `test_queued_call_never_reaches_the_server_of_another_version`, and `connectors/grpc_queued_call_reaches_new_version`.
