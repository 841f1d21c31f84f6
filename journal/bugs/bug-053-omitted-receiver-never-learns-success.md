# K53: A reload that omitted a stopped receiver for 6 s made the lead forget a success

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom**: The receiver returned with an intact disk, and its `Read` failed with `outcome_unknown`.

**Cause**: The lead dropped every announcement to a host that its cluster file lacked, and took that for an
acknowledgement.

**Fix**: Only an entry in `removed_host_ids` ends an announcement early.

**Cost**: A lead with a success for a lost receiver cannot finish a drain until `removed_host_ids` lists that host.

**Tests**: `OutcomeTest.OmittedReceiverStillLearnsOfTheSuccess`. Scripts:
`tests/reproductions/operations/omitted_receiver_never_learns_success.py`.
