# K320: After a chdir, an embedded node with a relative `cluster_file` cannot be reloaded

Status: fixed
Severity: other

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** O7, O9: after a chdir, an embedded node with a relative `cluster_file` cannot be reloaded. The job starts its node with "cluster.toml" and then changes its working directory. `coflow reload` resolves the path again, so it fails, and the node never learns of a new host or key. The control leaves out the chdir.

**Cause.** The node kept the relative path. It also removed its socket by a relative path.

**Fix.** Both become absolute at the start.

**Cost.** None.

**Tests.** `test_embedded_node_reloads_after_a_chdir`, `tests/reproductions/clients/embedded_reload_after_chdir.py`.
