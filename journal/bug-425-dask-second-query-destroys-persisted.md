# K425: Dask: with no fault, a second query of a shuffled frame cancels a persisted result

Status: open
Severity: lost data

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** `docs/dask.md` says that finished futures get new results if an input differs when it is computed again. A
query that used a scattered table is persisted, and the client drops the table. Persisting a second query of the same
frame, whose input has a load time, cancels every future of the first for good. P2P and the connector of 0.5.0 keep
them. Without scattered data, each further `persist` silently computes the earlier result again and replaces its rows.

**Cause.** Both queries share the barrier, so the second is a new run with another digest. `release_descendants`
releases the first query's finished tasks, although no result was lost. Dask forgets a released task whose scattered
dependency is gone.

**Tests.** `connectors/dask_second_query_destroys_persisted`, expected to fail.
