# K868: Gathers whose timeout is below the handler's time get feasible ones shed

Status: open
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R7, B14: a handler takes 30 ms, and most workers are idle. One job calls it with a timeout of 20 ms. Of another job's
gathers with 300 ms, for the same user and service, 29% to 94% were shed.

**Cause.** From reading the code: an expiry counts as a delay of the whole mean timeout, whatever its own timeout was, and a
threshold applies to every timeout.

**Fix.** None was kept. A lead that never gets a reply cannot tell a slow handler from a queue inside the job, so the
controller would have to distinguish timeouts. An attempt gave gathers whose timeout was below every recent delay a separate controller, which was not shared. The script then held
in three runs, but many leads no longer recovered from a real overload (K969), so it was undone. One fast gather a second had also defeated it.

**Cost.** None.

**Tests.** Scripts: `gather/short_timeouts_shed_feasible_gathers` and `gather/fast_gather_restores_needless_shedding`, expected to fail.
