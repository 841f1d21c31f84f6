# K566: `doctor --cluster` says `ok` for a file whose changes the daemon has not loaded

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom**: `docs/operations.md` says that `--cluster FILE` "compares it with what the daemon has loaded" (O20). With another address of a
peer, a new `removed_host_ids`, another `mtu` or an added key, and no reload, `cluster_file`, `peers`, `settings` and `keys` are all `ok`.

**Cause**: `CheckClusterFile` in `src/cli/doctor_command.cc` compares only the ids and names of the hosts.

**Tests**: `operations/doctor_accepts_unloaded_cluster_file`.
