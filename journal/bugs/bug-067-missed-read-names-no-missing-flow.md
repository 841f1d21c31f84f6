# K67: With `allow_unknown_status`, a missed coflow listed no missing flow

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: A receiver that was down during the miss returned no flows and no missing ids.

**Cause**: The option also skipped the error for a receiver without the flow list, although the status was known.

**Fix**: That `Read` fails with `missed` with either option. So does one whose logged list of missing flows is
unreadable.

**Tests**: `OutcomeTest.ReadOfAMissWithoutTheListFailsWithEitherOption`. Scripts:
`tests/reproductions/history/missed_read_names_no_missing_flow.py`.
