# K281: `recv` failed on a file system without hard links

Status: fixed
Severity: other

**Found by** reading the code, in the independent, model-run test of the clients.

**Symptom**: `recv` without `--overwrite` could not name its files.

**Cause**: It used only `link`.

**Fix**: It falls back to `RENAME_NOREPLACE`, and without that to `rename`.

**Cost**: With neither, a file that another process creates between two system calls is replaced.

**Tests**: `CliTest.WritesFilesWithoutHardLinks`, in which a seccomp filter refuses `link`.
