# K921: A flow that is damaged before its first copy stalls its coflow until the deadline

Status: fixed
Severity: other

**Found by** a reading of the code in the independent, model-run test of the store, and then shown on daemons.

**Symptom.** S17. A local flow, or one whose sender's disk is full, is damaged at the receiver before another host has copied it. The coflow
misses although the `Send` still has its source, and repeating the `Send` does not help.

**Cause.** The receiver looked for the bytes only among the second copies, and answered each Offer with `stored`.

**Fix.** While the manifest is open, the receiver asks the senders of its lost flows for an Offer once a second. That Offer removes the flow
from the manifest, which then takes it like a new one. Without an Offer the entry stays, so a copy can still return. No report to the lead
depends on an open manifest.

**Cost.** The manifest is written again. A flow that loses all its copies after the manifest was sealed still makes the coflow miss.

**Tests.** `DamagedCopyTest.FlowThatIsDamagedBeforeItsFirstCopyIsSentAgain` fails without the fix. Script:
`store/damaged_local_flow_stalls_coflow`.

**The last flow.** In a cluster of one host, nothing else delays the seal, so a last flow that arrived just after the damage was found still made the coflow miss. No manifest is now sealed while a flow is absent,
or before a restarted host has applied its records of damage. `DamagedCopyTest.SingleHostSealsNoManifestWithADamagedFlow` and its variant with a restart fail without that, and so does `store/only_host_seals_damaged_flow`. `SingleHostCompletesACoflowOnlyWithAllItsBlobs` had relied on the miss.
Its last flow is now small, so the damage is found after the seal, and its assertions are unchanged.
