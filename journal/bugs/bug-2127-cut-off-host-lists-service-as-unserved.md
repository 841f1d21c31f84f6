# K2127: On a host that is cut off, `coflow shards` reports a served service as unserved

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools. Release 0.7.0 has it too.

**Symptom** The command exits with 7 and says that no host serves the service, while a gather on the same host gives `unavailable`. It also omits a shard whose only host has become silent, so `--min-replicas 1`
exits with 0 unless it has `--shard-count`.

**Cause** `Directory::ListHosts` returns only the published hosts. The command gets neither the lost records nor the directory's state, which the gathers use.

**Fix** The listing has the records of silent members, whose shards the command expects, and the cause for which a gather would give `unavailable`. With such a cause and no replica, the command exits with 5.

**Tests** `test_commands_do_not_take_a_silent_seed_for_an_absent_one`, and `operations/cut_off_host_lists_service_as_unserved`.
