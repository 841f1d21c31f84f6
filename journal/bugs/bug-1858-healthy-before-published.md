# K1858: A restarted joiner is healthy before other hosts know its shards

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of deployment environments.

**Symptom.** A rolling restart that waited for `/health/search` failed 3% to 5% of the gathers.

**Cause.** The check counted only local workers.

**Fix.** It gives 503 until the service's first registrations are published, as `Serve` waits for that, and while a joiner's seeds are silent. Later updates do not fail it.

**Tests.** `DirectoryTest.ServiceCountsAsPublishedOnlyOnceTheOtherHostsHaveIt`. Script: `field/healthy_joiner_is_not_yet_published`.
