# U36: A paused shard runs a handler twice for the requests of two incarnations of a lead

Status: open
Severity: other (a false report of the checker)

**Found by** `check_history.py`, in seed 31417 of `upgrade` on three hosts.

**Symptom** A shard is paused while a lead restarts. It then reads the request of each incarnation, and the checker reports `G6 handler ran twice`.

**Cause** By the code; the seed was not run again. The client repeats a gather that its daemon's stop has left unfinished, as a new gather with a new key. `docs/gather.md` says that its handlers run again, and they do
without a pause too. `check_handlers` allows that only if the stop lies between the two runs, and the pause puts both after it. So no promise is broken.

**What remains** The checker should count from the start of the pause. That loosens a fault test, so it needs an independent check.
