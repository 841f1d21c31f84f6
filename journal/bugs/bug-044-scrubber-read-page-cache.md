# K44: The scrubber verified the page cache

Status: fixed

**Found by** the independent, model-run test of the store
(`tests/reproductions/store/scrubber_reads_page_cache.py`).

**Symptom** A bit that flipped on the device was not found while the file was cached.

**Cause** `POSIX_FADV_DONTNEED` skips folios that are larger than its range, and mapped pages.

**Fix** The scrubber reads with `O_DIRECT`, where the file system accepts it.

**Cost** None measured.

**Tests** `PosixTest.ReadFromDeviceBypassesPagesThatCannotBeEvicted`.
