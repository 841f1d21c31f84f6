# K93: One user's `Send`s of unopened coflows took a receiver's whole table

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/wire`.

**Symptom**: Another user's coflow was refused, although the first may take only `user_quota_share`.

**Cause**: An entry counted for its owner only once it had a flow list.

**Fix**: It counts as soon as its spec is known, and so do the Offers that wait in it. An entry without a spec never
displaces one that has one.

**Tests**: `ReceiverQuotaTest.SendsOfUnopenedCoflows`. Scripts:
`tests/reproductions/wire/unopened_sends_fill_receiver.py`.
