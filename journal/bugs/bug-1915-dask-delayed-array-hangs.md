# K1915: A delayed function of a shuffled frame's array or bag never runs

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** D1, without a fault. `dask.delayed(len)(merged.to_dask_array())` never ends, and the scheduler makes over 200 transitions a second meanwhile. So do `values`
and `to_bag`, after a merge, `shuffle` or `set_index`. The method "tasks" returns the result, and P2P raises an error at once. 0.6.0 hangs too.

**Cause.** For an argument that is an array or a bag, `delayed` adds a suffix to every key of its graph (`ProhibitReuse`), unless the graph has a `P2PBarrierTask`. The
barrier's key then differs from `ShufflePlan.barrier_key`. `Coordinator.join_run` in `python/coflow/dask/_coordinator.py` finds no barrier, and takes the shuffle for dropped.
So each split raises `Reschedule`, without a limit.

**Fix.** In a graph with a coflow barrier, only the results get the suffix. The other tasks keep their keys, as those of a DataFrame argument do.

**Tests.** `test_delayed_function_gets_a_collection_of_a_shuffle`. Script: `connectors/dask_delayed_array_hangs`.
