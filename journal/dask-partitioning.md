# Dask: which claims of a partitioning to trust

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

- Correcting each node so that a merge can trust it. A claim does not name its hash, and over forty nodes forward one.
- Ignoring every claim. A group-by then shuffles again, which misaligns a `transform` (K1981), reorders a `shift` (K1982), and can use another method's hash (K1986).
- **Chosen** (`_partitioning.py`): a merge matches two frames by hash, so it ignores every claim. A group-by needs only that equal keys share a partition, which holds
  for any hash and after a `repartition` to fewer partitions, so it trusts a claim. A merge claims only what holds before and after lowering: nothing for a broadcast side, and no
  label that names a column of the other side. Its claims are tuples, which `assign` and `rename` update correctly. A query without coflow is planned as before.

**Null keys** (K2021). An outer join on differently named keys leaves null keys in every partition, so its claim holds only for the others. Dropping that claim would shuffle every later group-by.
Instead a group-by or a reduction that keeps nulls follows the claim back to its source, and ignores it if that is such a join.

**Alignment** (K2020). Dask combines two frames of unknown divisions partition by partition, so `frame.value - transform` was right only if the group-by omitted its shuffle.

| Option | Why not |
|---|---|
| Keep the claim in each node that loses it, such as a lowered `drop_duplicates` | An input without any claim is still misaligned, as is one whose nulls need the shuffle |
| Shuffle both operands by their indexes, as `assign` does | Labels repeat after `read_parquet`, a merge or `reset_index`, and pandas then multiplies the rows |
| **Shuffle the result back to its input's partitions** (`_transform.py`) | Chosen, and the only one built. It costs a shuffle of the result, and saves the two of an `assign` if the divisions are known |

At first a blockwise node restored the divisions, and kept all of them when Dask moved a `loc` below it. A separate node for the origins made the planning of 8 chained transforms take 90 s instead of 17, since Dask visits every path.

**`apply`** (K2062) can return any rows in any order. Returning them always would cost every query a shuffle, and undo a function that sorts its group. Shuffling both operands by label multiplies the rows
of repeated labels. So the rows return only when a combination is lowered, and find their origins by position if the function keeps its group's index, and otherwise by label. A result that has been persisted,
optimized or passed through a step that is not blockwise (such as `cumsum`) before the combination stays in the partitions of its groups (K2023). Such a frame carries the keys of its applies (`_group_layout.py`), and operands
whose keys differ are shuffled by label. Shuffling all arithmetic instead would change the queries whose partitions already match.

Divisions remain trusted, because Dask has no plan without them. Of the method's nodes only a merge has known ones, and only if pandas keeps the index (K1911).

**Cost.** A merge shuffles a side that is already partitioned by its key. A group-by that omits its shuffle has Dask's own defects, as under P2P: a `split_out` above the input's
partition count yields fewer partitions than it declares, so a later `repartition` can raise `AssertionError` (seeds 197 and 687 of the chains, and a test that is expected to fail).

**Tests.** `tests/python/test_dask_chains.py` compares seeded chains of group-bys, shuffles, merges and `drop_duplicates` with pandas, with mixed methods and key types.
