# K29: `recv` wrote damaged bytes

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: A sector was damaged while `recv` wrote an earlier flow. It exited with 0 and released the intact copy.

**Cause**: A `FlowReader` read the blob a second time, without a checksum.

**Fix**: The verification records a checksum for each 64 KiB, and every `ReadBytes` checks the blocks that it touches.
`recv` then fails with `data_loss` before the release, and a repeated `recv` uses the second copy.

**Cost**: A reader keeps 8 bytes for each 64 KiB, and a smaller read copies and hashes a whole block.

**Tests**: `tests/python/test_client_faults.py`: `test_reader_detects_damage_after_the_read`.
