# K59: Consumed outputs survive a restart

Status: fixed

**Found by** the independent, model-run test of the connectors.

**Symptom.** Consumed outputs survive a restart, in `tests/reproductions/connectors/dask_mixed_consumed_outputs.py`.

**Cause.** A restart released only the barrier's direct dependents.

**Fix.** As K58.

**Cost.** Each input is hashed once; not measured. A changed input repeats all later tasks.

**Tests.** `test_finished_outputs_are_not_combined_with_those_of_a_changed_input`, `test_running_consumer_of_a_changed_input_runs_again` and `test_loss_after_the_client_dropped_an_output`, which fail without the fix.
