# K945: A job that kept the results of small `Read`s was aborted at its memory limit

Status: fixed
Severity: crash

**Found by** a model-run comparison of the manual with that of 0.5.0.

**Symptom.** A job that collects flows of 100 KB got no `resource_exhausted` at its `RLIMIT_DATA` (A26). With the fix of K621, the
manual exempted `Read`s below 256 KiB.

**Cause.** Each `Read` was first compared with the available memory at 256 KiB of its own bytes.

**Fix.** Smaller ones are checked once they have that size together, and each time after a refusal. The exemption is deleted.

**Cost.** Ten estimates a second, or one for each 256 KiB in a job with less than 64 MiB available.

**Tests.** `test_retained_results_of_small_reads_reach_the_limit` fails without the fix.
