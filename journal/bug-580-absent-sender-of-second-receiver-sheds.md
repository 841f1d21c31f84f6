# K580: With two receivers, flows that no job sends still get healthy coflows shed

Status: open
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** R7, B14: on an idle cluster, 47 of 60 healthy coflows were shed while the others lacked two flows. With
one receiver, none was. `docs/overload.md` says that such a miss counts only once the flow arrives. The fix of K178 is
incomplete.

**Cause.** A receiver that has all of its flows also reports `late_stage`, with its initial value `kSyncing`
(`received_notices.cc`). `LedCoflow::HandleReport` takes any stage but `kNoResponse` for a delayed flow, also from a
synced receiver.

**Tests.** Script: `gather/absent_sender_of_second_receiver_sheds`.
