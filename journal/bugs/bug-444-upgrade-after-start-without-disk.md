# K444: One start on an empty directory during the upgrade from 0.3.0 makes the next start erase the intact one

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** O12, B4. A host's first start after the upgrade has an empty directory, because its disk is not mounted or its path is
wrong. No job runs. The daemon is restarted with its intact directory of 0.3.0, and deletes every unreleased flow, of which 0.3.0
keeps no other copy on disk. `Read` says that the flows were released, and all gauges are 0. No disk is lost, unlike in K56.

**Cause.** The catch-up on the empty directory gives the replicas a watermark, although the host has never had a fact. The next start
sets `has_history_`, skips `on_first_merge`, and suspends the holdings. Unlike in K301, the state differs from a restored backup:
the set's `erased_version` is still zero.

**Fix.** The record of K301, and not the watermark, now says whether a log was converted. An empty directory writes none.

**Cost.** A `Release` during the start without the disk lasts only `retry_period`, unless a holder had the coflow's copies.

**Tests.** `ConversionTest.DirectoryIsConvertedAfterAStartWithoutIt`, `operations/upgrade_after_start_without_disk`.
