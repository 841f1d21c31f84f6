# K461: With no fault, concurrent gathers with large requests are sent again and miss

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: 40 gathers send 1 MB to eight hosts on links of 100 Mbps, with a timeout of 30 s. 8 to 16 miss, and the
lead sends 20 to 30 MB again. The daemon of 0.5.0 completes all in 21 s, and resends at most 1 MB. 20 such gathers take
24 s instead of 9 s, and requests that use no relay take half as long again. This breaks B14 within the limits of R1.

**Cause**: Probably the fix of K150. `RequestRouter::HandleDownloadTimeout` erases a download that has not advanced for
500 ms, which is also true of one that waits in its sender's queue behind other gathers. The sender is not told, so it
has no grant until a retry repeats the request from its start. The fix of K148 can free a relay's copy too.

**Tests**: `gather/queued_requests_are_discarded`.
