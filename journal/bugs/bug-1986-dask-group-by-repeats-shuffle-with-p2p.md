# K1986: A group-by after a coflow shuffle shuffles again with P2P, and splits equal keys

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** D1 and D8, without a fault, if only the operation selects coflow. After `shuffle(["key"], shuffle_method="coflow")`, `groupby(["key"]).median()` silently returned two groups for the
keys 0.0 and -0.0, and `transform` wrong sums. With integers and strings in one key column, `sum(split_out=3)` raised "P2P ... failed during unpack phase". 0.7.0 returns the rows of pandas.

**Cause.** With the first fix of K1831, `_partitioning.py` forces the group-by's own shuffle. That one has the default method, and so P2P's hash and P2P's conversion to Arrow.
K1981 and K1982 have the same origin.

**Fix.** A group-by keeps the partitions of an input that is partitioned by its key. See [the decision](../dask-partitioning.md).

**Tests.** `test_group_by_with_the_default_method_keeps_the_partitions_of_coflow`. Script: `connectors/dask_group_by_repeats_shuffle_with_p2p`.
