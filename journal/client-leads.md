# Leads about clients that lose no data and give no wrong answer

The independent, model-run tests of release 0.5.0 left these leads. The others of their lists became K87 and K281 to K285.

| Lead | Finding | Evidence |
|---|---|---|
| 4 of 421 forked children held a blob's descriptor | A fork can fall between an embedded node's `open` and its `ForkGuard`. The child never uses the descriptor and holds no lock by it, so a released blob's space stays allocated until the child exits or calls `exec`. Closing the window would make `fork` wait for a stalled disk | Read, not run |
| A spec with a modified `rank` hangs requests | A job has to change the field itself, because `DecodeSpec` verifies a checksum. The result names another coflow, so only requests with that spec wait, and the lead refuses a `rank` that its timeout does not allow | Read, not run |
| Dask: MultiIndex columns raise `KeyError` | Dask's own projection after the shuffle asks for the column `("_partitions", "")`, which it fails to recognize as its helper column. P2P refuses such columns with `TypeError`, and `"tasks"` returns that column in the result. No rows are returned | Run with all three methods |
| Across graceful restarts of both replicas' gRPC servers, a shard fails with `CANCELLED` | The first server dropped the open call, the second stopped before it had answered, and the first host repeated its retained error. `docs/grpc.md` says that only queued calls can return to a host. The bridge cannot decline the call, because a handler that has run and calls `context.cancel()` gives the same code, message and metadata, and must not run again on that host | 1 of 36,000 shards with both servers restarted during each gather, and none with one |
| Dask: `head` has other rows than with P2P | `head` reads one partition unless Dask's optimizer widens it. After a merge the result equals that of the unoptimized graph, where P2P returns more; after a sort and a filter it can have more rows than P2P's | Of 250 random queries, 163 ran with P2P. Eleven differed, each in a `head` |
| Dask: empty outputs take an arbitrary input's dtypes | They take those of the first input with rows | `test_empty_output_has_the_dtypes_of_an_input_with_rows` |

## Changes of the manual since 0.5.0

A model-run comparison of the clients' documents with those of 0.5.0 found K940 and K942 to K945. These other changes were read, and are no bugs.

| New text | Finding |
|---|---|
| A `Release` fails with an earlier `Read`, or for a flow that can still arrive | A `Release` that succeeds is still durable, and one that fails can be repeated. The success that it replaces lost flows (K840) or was false (K410) |
| The retention of a lost lead's coflow starts at the lead's removal | A retention counts from the end, and that lead can still complete the coflow (K126) |
| A second attempt gets `kConflict` with the outcome | Only then is the other attempt accepted. The earlier conflict could be false (K77) |
| `Open`, `GetStatus` and `ListCoflows` can fail with `kUnavailable` or `kOutcomeUnknown` | The table of errors allowed both. They replace false answers (K74, K305, K330, K806) |
| A gather fails at once beyond `max_queued_bytes`; a read can raise `kMissed`; a handler's `context` outlives a stop in a callback; a bridge's call fails at a limit | Each settles a contradiction within the documents of 0.5.0, whose code did the same |
| New limits on partial frames, on the requests of gathers and on unread replies | Each replaces a crash or a disconnection (K72, K283, K284) |
