# K545: One user's `Send`s from files make every other user's `Send` above 1 MiB fail

Status: open

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: With default settings and an `RLIMIT_NOFILE` of 20,000, one user has 5,000 unfinished `Send`s from files.
Another user's only `Send`, of 2 MiB, fails with `resource_exhausted`: "coflowd holds too many files".
docs/guarantees.md#resources says that one user takes at most `user_quota_share` of each table of unfinished flows (R2).

**Cause**: `ClientServer::descriptor_token_` counts the payloads of all users together, and
`max_payload_descriptor_count` has no share for each user. It is reached long before `max_flow_count`.

**Tests**: `clients/one_user_takes_all_send_descriptors`.
