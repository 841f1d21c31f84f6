# K78: concurrent reads of a damaged blob fail

Status: fixed

**Found by** the independent, model-run test of the store.

**Symptom.** `Read` failed with `data_loss` although the second copy was intact.

**Cause.** A check of the old bytes ended after their replacement, and had the new blob truncated under another `Read`.

**Fix.** Each check records the version of the bytes that it reads, and its verdict counts only for that version.

**Cost.** None.

**Tests.** `DamagedCopyTest.VerdictOnReplacedBytesIsIgnored`,
`tests/reproductions/store/concurrent_reads_of_damaged_blob.py`.
