# K133: After a pause of the holder, each lost datagram stalls a repair for three times that pause

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** S4: after a pause of the holder, each lost datagram stalls a repair for three times that pause. Four hosts with link_mbps = 100. Host 3 sends 1,000 flows of 10 kB to host 0. The network then drops 2% of the datagrams, and host 0 restarts with an empty disk. During the repair, host 3 is paused for 8 s. By S4, the repair ends at most 2 s + 10 MB at 10 Mbit/s = 10 s after that pause. With --control, host 3 is not paused.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/pause_stalls_repair.py`, expected to fail.
