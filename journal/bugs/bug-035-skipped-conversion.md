# K35: An upgrade from 0.3.0 skipped the conversion

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** A host's flows of 0.3.0 were discarded, although no disk had failed.

**Cause.** A deputy stored the `erased_version` {0, 1}, which only says that there are facts. The owner took
it for proof of an earlier catch-up.

**Fix.** A version of epoch 0 is no watermark. K301 and K444 were other ways to skip the conversion.

**Cost.** None.

**Tests.** `ReleasedDataDirectoryTest.NewFactsBeforeTheFirstCatchUpDoNotPreventTheConversion`,
`tests/reproductions/operations/upgrade_skips_conversion.py`.
