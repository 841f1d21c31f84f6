# K4: At the upgrade from 0.3.0, a host can adopt another's data directory

Status: fixed

**Found by** the project, as a limit in [data-directory.md](../data-directory.md).

**Symptom** A host on another's directory serves that host's flows as its own, with the status `complete`.

**Cause** Only the file `identity` named the host. Releases up to 0.3.0 did not write it, and the manual advises deleting it
after a new key.

**Fix** Each segment header names its host. A directory of 0.3.0 or earlier is refused if it has the record of a coflow that
another host led. Both checks precede any change of the directory.

Otherwise the senders decide, since their copies name each flow's receiver. A sender contradicts a host that offers it another
receiver's flow. That host then quarantines all coflows of the directory: their `Read` fails with `data_loss`, and `allow_unknown_status` returns
the bytes. The first `Read`s wait up to twice `outcome_timeout` for a sender.

If every sender is silent or has lost its copies, the run equals an ordinary upgrade with a lost sender, and 0.6.0 served the flows. They are now converted as
quarantined, and a sender's confirmation lifts that, however late. Without one, `Read` fails with `outcome_unknown`, and `allow_unknown_status` or
`coflow recover --assume-current` gives the bytes.

**Cost** Disk format 5, which 0.5.0 refuses. The first `Read` after an upgrade from 0.3.0 can take 4 s longer.

**Tests** `DiskFailureTest.LogOfAnotherHostIsRefused`, `test_another_hosts_directory_is_refused`,
`test_another_hosts_directory_without_an_identity_is_refused`, `ConversionTest.FlowsInAnotherHostsDirectoryAreNotReadAsComplete` and
`ConversionTest.DirectoryThatNoSenderConfirmsIsQuarantined`. Scripts: `operations/upgrade_adopts_swapped_directory` and
`operations/upgrade_adopts_directory_without_senders`.
