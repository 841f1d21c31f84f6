# K320: After a chdir, an embedded node with a relative `cluster_file` cannot be reloaded

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** O7, O9: after a chdir, an embedded node with a relative `cluster_file` cannot be reloaded. The job starts its node with "cluster.toml" and then changes its working directory. `coflow reload` resolves the path again, so it fails, and the node never learns of a new host or key. The control leaves out the chdir.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/embedded_reload_after_chdir.py`, expected to fail.
