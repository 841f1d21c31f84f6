# Dask: no trust in a claimed partitioning

**Problem.** Dask omits a shuffle if the input claims to be partitioned by the key. K984, K1831 and K1910 each lost or repeated rows through such a claim.
Three places read it: a merge, a reduction with `split_out` (group-by aggregates, `drop_duplicates`, `unique`, `value_counts`), and a group-by
that applies a function (`median`, `apply`, `transform`, `shift`). A claim can be wrong in several ways:

| Claim | Why it is wrong |
|---|---|
| That of a coflow shuffle, in a merge by another method | The sides have different hashes |
| That of a broadcast join for its key, or for the broadcast side's key | The large side has not moved |
| That of a merge with an index, for the index's name | The name can be a column of the other side |
| One that passes through `repartition` | The partitions no longer follow the hash |
| One that passes through `assign` of its column | The keys have changed |

**Options.**

- Correcting each node that makes or forwards a claim. There are over forty, and a reader sees them before or after lowering, depending on the optimizer's pass.
  The fix of K984 and the first check of merges each covered some of them, and left further cases.
- **Chosen:** the three readers ignore every claim if the reader or any node of its input uses coflow (`_partitioning.py`). A query without coflow is planned as before.

Divisions remain trusted, because Dask has no plan without them. Of the method's nodes only a merge has known ones, and only if pandas keeps the index (K1911).

**Cost.** A group-by after a shuffle or a merge on the same key shuffles again. An aggregate moves only its partial results; `median` and `apply` move every row a second time.

**Tests.** `tests/python/test_dask_chains.py` compares seeded chains of group-bys, shuffles, merges and `drop_duplicates` with pandas, with mixed methods and key types.
