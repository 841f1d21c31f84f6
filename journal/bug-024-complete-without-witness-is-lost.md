# K24: A complete coflow survives the loss of one disk and crashes of other hosts

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises B4, S3 and S11: a complete coflow survives the loss of one disk and crashes of other hosts. A host with a single witness commits alone once that witness has been silent for host_loss_timeout. It then reports a coflow complete whose manifest and status are only on its own disk. --host-count 3: host 2 is draining, and host 1 is down for 40 s with its disk intact. --host-count 2: datagrams from host 0 to host 1 are lost for 40 s. A flow to host 0 is then reported complete, host 0 loses its disk, and every fault heals. No other disk is lost, and the sender still has the second copy. --control omits the outage of 40 s.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/complete_without_witness_is_lost.py`, `tests/reproductions/history/two_host_release_undone.py`, `tests/reproductions/operations/drain_allows_commit_without_witness.py`, `tests/reproductions/retention/two_host_manifest_on_one_disk.py`, `tests/reproductions/retention/two_host_release_undone.py`, `tests/reproductions/status/two_hosts_growth_with_absent_witness.py`, expected to fail.
