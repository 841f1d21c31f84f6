# Leads about clients that lose no data and give no wrong answer

The independent, model-run tests of release 0.5.0 left these leads. The others of their lists became K87 and K281 to K285.

| Lead | Finding | Evidence |
|---|---|---|
| A job that calls `setuid` loses its service at a daemon restart | The kernel identifies the new connection by the new uid, so the renewal registers the service for that user. The daemon cannot accept the old uid without letting any process claim it. Callers get `not_found`, and stored requests `permission_denied`. `docs/api.md` says to connect after `setuid` | Read, not run |
| 4 of 421 forked children held a blob's descriptor | A fork can fall between an embedded node's `open` and its `ForkGuard`. The child never uses the descriptor and holds no lock by it, so a released blob's space stays allocated until the child exits or calls `exec`. Closing the window would make `fork` wait for a stalled disk | Read, not run |
| A spec with a modified `rank` hangs requests | A job has to change the field itself, because `DecodeSpec` verifies a checksum. The result names another coflow, so only requests with that spec wait, and the lead refuses a `rank` that its timeout does not allow | Read, not run |
| Dask: MultiIndex columns raise `KeyError` | Dask's own projection after the shuffle asks for the column `("_partitions", "")`, which it fails to recognize as its helper column. P2P refuses such columns with `TypeError`, and `"tasks"` returns that column in the result. No rows are returned | Run with all three methods |
| Across graceful restarts of both replicas' gRPC servers, a shard fails with `CANCELLED` | The first server dropped the open call, the second stopped before it had answered, and the first host repeated its retained error. `docs/grpc.md` says that only queued calls can return to a host. The bridge cannot decline the call, because a handler that has run and calls `context.cancel()` gives the same code, message and metadata, and must not run again on that host | 1 of 36,000 shards with both servers restarted during each gather, and none with one |
| Dask: empty outputs take an arbitrary input's dtypes | They take those of the first input with rows | `test_empty_output_has_the_dtypes_of_an_input_with_rows` |
