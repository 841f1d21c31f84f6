# K2020: A Dask `transform` that shuffles is misaligned with its input

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the Dask fixes, as a lead; a comparison with pandas reproduced it.

**Symptom.** After `shuffle(keys).drop_duplicates(keys + [column])`, `frame.value - frame.groupby(keys).value.transform("sum")` has 101 rows instead of 60, most of them null. So has any other input with unknown divisions
that is not partitioned by the key. 0.7.0 has it too, and so has Dask with P2P.

**Cause.** The group-by shuffles its input, and Dask then subtracts partition by partition, because both sides have the same unknown divisions.

**Fix.** In a query that uses coflow, the result returns to the partitions and the order of its input; see [the design](../dask-partitioning.md). Cost: a second shuffle, of the result.

**Tests.** `test_transform_is_aligned_with_an_input_that_it_shuffles` and the two tests after it, in `tests/python/test_dask_chains.py`.
