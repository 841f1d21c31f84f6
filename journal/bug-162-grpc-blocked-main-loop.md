# K162: A bridge registers its service about 0.2 s after a restarted server accepts connections

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/connectors`.

**Symptom.** N6: a bridge registers its service about 0.2 s after a restarted server accepts connections. The old server stops gracefully while it runs one call of 10 s, and a new server starts 0.5 s later. The bridge has both --service and --listen, as in the systemd example of docs/grpc.md, so the script also opens a new connection to it and gathers from another host. The control has no running call.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/connectors/grpc_blocked_main_loop.py`, expected to fail.
