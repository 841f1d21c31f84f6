# K989: Three seeds of the standard campaign show a split of 336 ms, a leaked table entry and a miss on a healed cluster

Status: fixed

**Found by** the simulator's campaign at commit e080d01d. The seeds were diagnosed at 838f1ca7, and are three unrelated bugs.

**Seed 76524449, the split.** A grant that a partition had dropped was replayed 912 ms later. Its flow was stored by then, and a receiver relays no demotion to the sender of a stored flow, so
one datagram left with the normal priority. The lead's power loss only caused the demotion. A sender that has sent everything now compares a grant's `time_left` with the previous one, and answers one that was delayed by more than 100 ms with an Offer,
whose response has the status. Relaying to every sender would cost two frames for each finished flow of a demoted coflow.

**Seed 76392669, the leak.** The receiver had refused the coflow, and a pending `Release` kept the finished view. A late Offer created a new entry, which found the refusal in that view, and waited for a change that had already happened.
An entry now reads its view when it gets its spec. The first guess, an Offer without a spec, was wrong.

**Seed 76463823, the miss.** The checker was right. A flow of 64 MB within one host exceeded the user's share of 16 times a `memory_quota_bytes` of 4 MiB. Other flows move to the disk at once, but a local one did so only when it was received, after 5 s at the link's rate.
Meanwhile the host refused each `Send` of that user. A local flow now gets a temporary copy, like a recomputable one.
The first version kept that copy until the coflow ended, which doubled the flow's space and filled the disk in `history/local_flows_block_all_sends`. It now ends when the flow is received.

**Tests.** `QueuedResendTest.DelayedGrantOfAStoredFlowReleasesNoBytes`, `ReceiverQuotaTest.LateOfferOfARefusedCoflowLeavesNoEntry` and `SenderMemoryTest.LargeLocalFlowDoesNotBlockOtherSendsWhileItIsTransferred` fail without their fixes.
Later commits draw other scenarios from these seeds, so the fixes were also applied to 838f1ca7, where the three seeds then pass.
