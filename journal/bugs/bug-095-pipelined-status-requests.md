# K95: Pipelined status requests stalled other users

Status: fixed

**Found by** the independent, model-run test of the wire and socket protocols
(`tests/reproductions/wire/admin_flood_stalls_other_users.py`).

**Symptom** 41 of 60 gathers of another user missed.

**Cause** All administrative requests of one read ran in one iteration.

**Fix** An iteration handles one for each connection, and the connection is not read until the others are
done.

**Cost** A later ordinary request can overtake a pipelined administrative one.

**Tests** `ClientServerLimitTest.HandlesOneAdminRequestInAnIteration`.
