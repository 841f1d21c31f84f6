# K423: Dask: after a lost worker, a deterministic input with sets raises `DataLossError`

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D5: a column holds sets of strings, and the client drops each future that it has consumed. After a worker
is killed, the shuffle says that it "got other rows" and fails, although the rows are equal. P2P finishes. The check is
new since 0.5.0. The workers run without a nanny, which would set `PYTHONHASHSEED`.

**Cause.** `Spool.add_split` hashes pickles, which differ for equal values: a set's order depends on the process's hash
seed. The digest of a `longdouble` column differed in every run, even on one worker, presumably from its padding bytes.

**Tests.** `connectors/dask_equal_input_raises_data_loss`, expected to fail.
