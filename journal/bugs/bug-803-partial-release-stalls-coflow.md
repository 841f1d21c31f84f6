# K803: A partial release and a disk loss stall a `finish_late` coflow

Status: fixed
Severity: other

**Found by** a model's reading of the fix of K63, and reproduced in the simulator.

**Symptom.** S17. A job releases one flow of a running coflow, and the receiver loses its disk before another flow has its second copy.
The repeated `Send` of that flow is never stored, and the coflow fails after `copy_retention`.

**Cause.** A reopened manifest kept its absent flows if it had a released one, because a release counted only with the recorded digest.

**Fix.** The releases of a running coflow count whatever the digest, so absent flows are always removed. The released flows move to the front of the
manifest, so each is in some written part at every step of the rewrite.

**Cost.** Those absent flows are sent again instead of fetched, as in any other running coflow.

**Tests.** `OutcomeTest.FlowThatIsLostBesideAReleasedOneCanBeSentAgain` fails without the fix.
`.PartialReleaseSurvivesDiskLossesWhileTheManifestIsRewritten` guards K63. It has no script.
