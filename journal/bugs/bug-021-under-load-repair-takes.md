# K21: Under load, a repair takes 3 s longer than its benchmark's target

Status: open
Severity: other

**Found by** the checks of release 0.5.0; see [repair-share.md](../repair-share.md).

**Symptom** With queries at 70% of every port, 60 MB took 13.9 s against a target of 11.0 s.

**Cause** The target assumes that a repair gets every byte that the queries' payload leaves. Their grants, receipts and witness
writes account for about 1 s, and strict priority at busy holders probably for the rest.

**Fix** None. The guarantee is 2 s plus the transfer at a tenth of the port, which is 26 s here. That run met it, and so does the simulator
when the queries ask for more than the port has.

**Tests** `RepairTimeTest` checks the guarantee. `lab/benchmarks/repair/repair_time.py --link-mbps 200 --load 0.7 --stored-mb 60` measures the
time, and `gather/repair_misses_its_target` runs it and is expected to fail.
