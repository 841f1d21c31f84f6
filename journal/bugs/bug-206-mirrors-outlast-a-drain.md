# K206: Mirrored copies outlasted the drain of their receiver

Status: fixed
Severity: other

**Found by** `HolderGaugeTest.NoCopyOutlastsTheDrainOfItsReceiver`, after an unrelated change of the timing.

**Symptom.** A receiver returned after its flows had been mirrored, released them, drained and left the cluster file. The mirrors
kept their copies until it was declared removed.

**Cause.** The manifest does not name a mirror, so only the response to its next heartbeat freed them. The drain could end first.

**Fix.** A draining receiver answers the last heartbeat of each holder again once it has no flows.

**Cost.** A receiver keeps up to 40 keys for each holder. If that response is lost, the copies still need `removed_host_ids`.

**Tests.** That test.
