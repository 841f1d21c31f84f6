# K55: A `Release` overtook the same client's earlier `Read`

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom**: A job issued `Read` and `Release` without waiting between them. With 30,000 flows the `Read` failed with
`not_found`.

**Cause**: A large or verifying `Read` takes several slices, and the release ran between two of them.

**Fix**: A release waits for the earlier reads of its client.

**Tests**: `OutcomeTest.ReleaseWaitsForAnEarlierReadOfItsClient`. Scripts:
`tests/reproductions/clients/release_overtakes_read.py`.
