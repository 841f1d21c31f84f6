# K1748: A replaced disk leaves the data directory readable by every user

Status: fixed
Severity: security

**Found by** the independent, model-run test of the operator's tools.

**Symptom** The names and sizes of its files are visible.

**Cause** The daemon does not check the mode of an existing directory.

**Fix** The daemon removes the permissions of the group and of others when it opens the directory. It leaves a sticky directory such as `/tmp`, and cannot change one that another user owns, such as a container's volume.
Refusing those would stop daemons that run today, and their files have mode 0600.

**Tests** `PosixTest.RestrictsAnExistingDirectoryUnlessItIsSticky`. Script: `operations/replaced_disk_keeps_open_mode`.
