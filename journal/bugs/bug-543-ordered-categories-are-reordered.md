# K543: A Dask shuffle changed the order of ordered categories

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: If the inputs had different ordered categories, such as `low < high` and `low < medium < high`, the outputs
had different orders, and contradictory inputs raised no error.

**Cause**: The fix of K424 appended the lists of the inputs that had rows in one output, or sorted them by value.

**Fix**: The barrier merges the orders of all inputs that have rows, and every output gets the result. If the inputs
contradict each other, or leave two categories unordered and are not all sorted numbers or times, it raises `TypeError`.

**Cost**: The ordered categories of each input travel to the barrier's worker.

**Tests**: `test_every_output_has_the_order_of_the_inputs_categories` and
`test_categories_without_one_order_are_rejected`.
The script is `tests/reproductions/connectors/dask_ordered_categories_are_reordered.py`.
