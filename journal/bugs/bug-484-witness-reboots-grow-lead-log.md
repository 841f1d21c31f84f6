# K484: Each reboot of a witness adds about 7 KB of memory for every running bulk coflow, on four hosts

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O10, R6. It is a regression from 0.5.0. A host leads 5,000 idle bulk coflows. Each reboot of one witness adds 8.5 MB of live log and 35 MB
of memory, on the lead and on its witnesses, and each restart of the lead adds about as much. None of it is freed while the coflows run.
After four reboots the lead has 46 MB of live log and 250 MB of memory, and its start takes 4 s, in a development build. 0.5.0 stays at 5 MB, 51 MB and 0.7 s.

**Cause.** `LedCoflow::HandleClockChange` restarts the measurement, so `CorrectDeadline` runs at doubling intervals from `kLazyDelay` on, and writes the
fact twice each time. `FactTable::ApplyChange` appends every version to the coflow's group, which is dropped only when the coflow is forgotten.

**Fix.** The table tells the store which record each new version replaces, also during a replay. Once the new record is durable, the old one
leaves the index, and compaction omits it. The last record of a fact already counted, so the format is unchanged. That frees the versions of every
fact, such as a manifest whose holders change.

**Cost.** 8 bytes of memory for each fact. The corrections are still written.

**Tests.** `QuorumTest.WitnessRebootsDoNotGrowTheLiveLog`, `ReplacedRecordTest`, `history/witness_reboots_grow_lead_log`.
