# K543: A Dask shuffle changes the order of an ordered categorical whose inputs have different levels

Status: open

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: One Parquet file has the levels low < high, and another low < medium < high. After a shuffle the order is
low < high < medium, and the maximum of every key is "medium" instead of "high". This breaks D1. Release 0.5.0 and the
method `"tasks"` raise `TypeError`. P2P gave the right answer in one of two runs.

**Cause**: Since the fix of K424, `_unite_category_dtypes` appends the lists of categories and keeps `ordered`, without
a check that the result has each input's order. From the code, it also sorts by value whenever each list happens to be
sorted, so low < medium and a lone high become high < low < medium.

**Tests**: `connectors/dask_ordered_categories_are_reordered`.
