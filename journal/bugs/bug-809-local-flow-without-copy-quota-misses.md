# K809: A local flow whose second copy fits no host's quota waits for the deadline

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store's fixes. The fix of K725 made it commoner.

**Symptom.** R2. The `Send` fails as `missed` after the whole timeout, and nothing names the quota.

**Cause.** The receiver offered the copy for ever, because a refusal did not say whether it was temporary.

**Fix.** CopyResult has a trailing `is_over_quota`. If a first copy gets that from every host (K884), the receiver logs the cause and
refuses the coflow, as for its own quota, and the local `Send` fails with `resource_exhausted`. A host that is silent, has no data directory
or has a full disk may soon have room. After the first refusal by a quota it is awaited until it would count as lost, and for at most three
quarters of the time left unless the coflow has `finish_late`.

**Cost.** One field. Such a coflow no longer waits for a release to free the room, nor for a host that returns after that wait. A host of
0.5.0 does not send the field.

**Tests.** `CopyQuotaTest.LocalFlowWhoseCopyFitsNowhereIsRefused` and `.LocalFlowIsRefusedIfTheOnlyHostWithRoomStaysUnable` fail without the
fix. Scripts: `store/local_flow_without_copy_quota_misses` and `store/local_flow_waits_for_dead_host`.
