# K202: Witnesses abandoned an owner that their file omitted

Status: fixed
Severity: lost data

**Found by** a review of the code, after K25.

**Symptom.** The witnesses freed the owner's manifests and watermark after `copy_retention`, and their drains
did not wait for them.

**Cause.** A missing entry counted as a removal.

**Fix.** Only `removed_host_ids` frees the facts. While an omitted owner has unreleased flows, its replicas
count in `witnessed_hosts` and `lagging_witnesses`.

**Cost.** Those gauges stay above 0 until the host returns or is declared removed.

**Tests.** `QuorumTest.WitnessesKeepTheManifestsOfAnOmittedReceiver`.
