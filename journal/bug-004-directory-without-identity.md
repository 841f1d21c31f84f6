# K4: Any host adopted a directory without `identity`

Status: partly fixed

**Found by** the project, as a limit in [data-directory.md](data-directory.md).

**Symptom** A host on another's directory serves that host's flows as its own. The manual advises deleting
`identity` after a new key.

**Cause** Only that file named the host.

**Fix** Each segment header names its host, and recovery refuses another host's before it modifies anything. A
directory without `identity` that no daemon of format 5 has opened, such as one of 0.3.0, is still adopted. It
does not record its host, and refusing it would stop the upgrade.

**Cost** Disk format 5, which 0.5.0 refuses.

**Tests** `DiskFailureTest.LogOfAnotherHostIsRefused` and `test_another_hosts_directory_is_refused`.
