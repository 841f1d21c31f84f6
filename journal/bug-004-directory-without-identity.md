# K4: At the upgrade from 0.3.0, a host can adopt another's data directory

Status: partly fixed

**Found by** the project, as a limit in [data-directory.md](data-directory.md).

**Symptom** A host on another's directory serves that host's flows as its own, with the status `complete`.

**Cause** Only the file `identity` named the host. Releases up to 0.3.0 did not write it, and the manual advises deleting it
after a new key.

**Fix** Each segment header names its host. A directory of 0.3.0 or earlier is refused if it has the record of a coflow that
another host led. Both checks precede any change of the directory.

**What remains** The directory of 0.3.0 of a host that remembers no coflow as its lead has the same bytes whichever host
received its flows, so no check can tell whose it is. Refusing it would stop every such upgrade.

**Cost** Disk format 5, which 0.5.0 refuses.

**Tests** `DiskFailureTest.LogOfAnotherHostIsRefused`, `test_another_hosts_directory_is_refused` and
`test_another_hosts_directory_without_an_identity_is_refused`.
`tests/reproductions/operations/upgrade_adopts_swapped_directory.py` shows what remains, and is expected to fail.
