# K847: Differing ordered categories in a level of a MultiIndex failed a Dask shuffle

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** `TypeError`, where P2P returns the rows (D1).

**Cause.** Only the categories of columns and of a plain index were united.

**Fix.** Those of each level are united too.

**Cost.** None.

**Tests.** `test_ordered_categories_of_an_index_level_are_united`, which fails without the fix. Script:
`connectors/dask_ordered_index_level_fails`.
