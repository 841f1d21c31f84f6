# K423: after a lost worker, a deterministic Dask input with sets raised `DataLossError`

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The shuffle said that it got other rows, although they were equal.

**Cause**: The digest of the fix of K58 hashed pickles, which differ for equal values.

**Fix**: It hashes a canonical form: sets and dictionaries are sorted, no object refers to an earlier one, and padding
bytes and masked values are left out.

**Cost**: Columns of objects are hashed more slowly; not measured. A class whose pickle differs for equal values still
counts as changed, which errs toward an error.

**Tests**: `test_digest_depends_only_on_the_values`. The script is
`tests/reproductions/connectors/dask_equal_input_raises_data_loss.py`.
