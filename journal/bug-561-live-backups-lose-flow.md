# K561: After the restore of a backup that lacks blobs, the gauges are 0, and the next restore loses flows

Status: open

Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom**: `tar` archives the directory of a running receiver, and a flow above 1 MiB completes meanwhile. The archive
has the flow's record but not its blob; `tar` only warns that the directory changed. The receiver and then the sender are
restored as `docs/operations.md` says, with the three gauges at 0 on every host in between. `Read` fails with `data_loss`,
in 4 of 4 runs. This breaks B4 and O15. The docs do not say how to take a backup, or that the daemon must be stopped for it.

**Cause**: A starting host counts each flow and copy in its log as stored. `BlobStore::RecoverBlobs` already has the name
and size of every file, but nothing compares them with the records. Only the scrubber finds a missing or short blob, after
about 1 s plus 1 s for each 256 blobs, and `unrepaired_flows` is 0 until then. An interrupted restore leaves the same state.

**Tests**: `operations/live_backups_lose_flow`. With its two blobs, `--delay 0.5` fails and `--delay 2` passes.
