# K2127: On a host that is cut off, `coflow shards` reports a served service as unserved

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools. Release 0.7.0 has it too.

**Symptom** The command exits with 7 and says that no host serves the service, while a gather on the same host gives `unavailable`. It also omits a shard whose only host has become silent, so `--min-replicas 1`
exits with 0 unless it has `--shard-count`.

**Cause** `Directory::ListHosts` returns only the published hosts. The command gets neither the lost records nor `Directory::IsComplete`, which the gathers use.

**What remains** The command could list a lost replica as such, and exit with 5 while the directory is incomplete. No fix has been tried.

**Tests** `operations/cut_off_host_lists_service_as_unserved`, which is expected to fail.
