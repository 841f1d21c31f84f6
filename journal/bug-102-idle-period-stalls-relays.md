# K102: After 250 s without a gather, relays do not forward a request of several datagrams

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** After 250 s without a gather, relays do not forward a request of several datagrams. Gathers with a 3 KB request, empty replies and a 25 ms timeout then miss on an idle cluster, and keep missing. The control sends one gather every 50 s meanwhile. It runs for about 5 minutes.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/idle_period_stalls_relays.py`, expected to fail.
