# K1986: A group-by after a coflow shuffle shuffles again with P2P, and splits equal keys

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for the connectors.

**Symptom.** D1 and D8, without a fault, if only the operation selects coflow. After `shuffle(["key"], shuffle_method="coflow")`, `groupby(["key"]).median()` silently returned two groups for the
keys 0.0 and -0.0, and `transform` wrong sums. With integers and strings in one key column, `sum(split_out=3)` raised "P2P ... failed during unpack phase". 0.7.0 returns the rows of pandas.

**Cause.** Since the fix of K1831, `_partitioning.py` forces the group-by's own shuffle. That one has the default method, and so P2P's hash and P2P's conversion to Arrow.
K1981 and K1982 have the same origin.

**Tests.** Script: `connectors/dask_group_by_repeats_shuffle_with_p2p`.
