# K104: Gathers that wait for one dead sender stop all other gathers of their lead

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** R8, B14: gathers that wait for one dead sender stop all other gathers of their lead. 300 gathers with a timeout of 30 s receive replies of 200 KB from host 1, which is killed. The lead's port is then idle, but it sends no request for another user's small gathers to healthy host 2. The control has the same load and no kill. link_mbps = 100 only makes the transfers long enough to time the kill.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/dead_sender_blocks_lead.py`, expected to fail.
