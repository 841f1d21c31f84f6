# K81: A receiver that had recovered stayed `unreachable_host`, and its real loss was never announced

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: `GetStatus` named a healthy host, and the watcher got no update when that host died later.

**Cause**: Neither the lead nor a view ever cleared the unreachable receiver, so both took the second outage for the
first.

**Fix**: `PeerMonitor` reports a recovery, and the lead announces it. A view takes the value of each deciding frame. The
lead repeats the notice after each `outcome_timeout` of silence, in case a delayed frame has cleared it.

**Tests**: `SilenceTest.EachOutageOfAReceiverIsAnnounced`; `tests/reproductions/status/second_receiver_outage.py`.
`tests/reproductions/history/second_silence_not_reported.py`.
