# K2165: A load that ends without a loaded source keeps an outdated pull

Status: fixed
Severity: wrong answer

**Found by** seed 9202843 of the `shards` campaign.

**Symptom.** No host has loaded its directory yet, because hosts keep restarting. A joiner that has changed its id gives `kNotFound` for the shards of a running listed host, until a digest repairs its copy.

**Cause.** It pulled from a contact that had just started and had one record. A second later it concluded that all hosts had started together, although that contact had since got the other records.

**Fix.** On a joiner, that conclusion starts one more pull, from the first source that responds, and the load ends with it. Cost: one more pull for each joiner when all start together.

**Tests.** `AbsenceTest.LoadWithoutALoadedSourceEndsWithAFreshPull`.
