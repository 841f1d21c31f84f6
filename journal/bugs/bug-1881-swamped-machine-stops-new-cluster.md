# K1881: One swamped machine stops all stored coflows of a new cluster

Status: fixed
Severity: hang

**Found by** counting frames on 2,000 daemons of 250 machines.

**Symptom** The daemons of one machine read almost nothing, so no history could start, and `Send`s waited beyond their deadlines.

**Cause** A first history needs every host's response, and K1880 kept that machine from giving it. Any Receipt extended all `Send`s of a coflow.

**Fix** The slow host is no longer swamped (K1880), so it responds. A `Send` without a result fails within 10 s of its deadline, and names the cause. A host that is silent for good still needs `coflow init`. It has not been measured on separate machines yet.

**Tests** `SlowHostTrafficTest.FirstStart`, which stores a coflow while the host is still limited to 700 packets a second.
