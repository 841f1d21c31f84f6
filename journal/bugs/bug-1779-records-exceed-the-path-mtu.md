# K1779: On a path with a small MTU, larger records never spread

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** With a path MTU of 900, a record of 200 hashed ids had not spread after 30 s.

**Cause.** Parts of records shared datagrams of up to 1,280 bytes, and their loss started no probe of the MTU.

**Fix.** Pushes, and the pages that follow a loss, use packets of at most 576 bytes. A probe would have come too late, because no push is repeated. A full batch of pushes takes up to three times as many datagrams.

**Tests.** `AbsenceTest.LargeRecordsPassTheSmallestMtu`. Script: `operations/small_path_mtu_blocks_directory`.
