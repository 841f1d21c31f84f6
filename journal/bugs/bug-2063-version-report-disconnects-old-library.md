# K2063: A version report disconnects a library of 0.7.0

Status: fixed
Severity: failed queries (regression)

**Found by** an independent, model-run test of the fixes for absent shards, versions and Dask.

**Symptom.** With a new daemon, each root gather whose tree nests the root's service with a version ends with `node_lost`, and so do the client's other gathers. No release has the bug.

**Cause.** The fix of K2002 appended `is_service_nested` to `GatherProgress`. A library of 0.7.0 rejects a message with remaining bytes, and drops its connection. No test had pinned that message.

**Fix.** The daemon conveys the flag by padding the LEB128 encoding of `has_update` to two bytes, as its hello does with the protocol version. A library of 0.7.0 decodes the same number.
The message is as long as with the trailing byte. No other field has been added to a gather's messages since 0.7.0.

**Tests.** `ReleasedMessagesTest.VersionReportOfANestedServiceHasOnlyTheFieldsOf070`. Script: `operations/old_library_loses_nested_root_service`.
