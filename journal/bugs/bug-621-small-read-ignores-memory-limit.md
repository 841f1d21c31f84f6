# K621: A `Read` below 16 MiB ignores the job's memory limit

Status: fixed
Severity: crash

**Found by** a model-run reading of the manual.

**Symptom.** A job near its `RLIMIT_DATA` did not get `resource_exhausted` for a `Read` of 15 MiB.

**Cause.** The client first compared a `Read` with the available memory at 16 MiB.

**Fix.** It checks from 256 KiB on, at doubling intervals, and before each copy of a file. An estimate of over 1 GiB
serves for 100 ms.

**Cost.** Ten estimates a second, or up to six more for each `Read` of a job with less than 1 GiB available.

**Tests.** `test_read_below_16_mib_respects_the_memory_limit`.
