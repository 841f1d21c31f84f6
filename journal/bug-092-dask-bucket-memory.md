# K92: Empty inputs exhaust the workers' memory

Status: open

**Found by** the independent, model-run test of the connectors.

**Symptom.** Empty inputs exhaust the workers' memory, in `tests/reproductions/connectors/dask_bucket_memory.py`.

**Cause.** A small first input selects one bucket for each worker, which was read whole.

**Fix.** The fix of K157 was not enough: the script still fails. A `FlowReader` copies from a mapping, whose pages probably count in the worker's resident set. A test with `tracemalloc` passed on the old code too, and was dropped. Next: unmap what has been read.

**Cost.** None yet.

**Tests.** None but the script.
