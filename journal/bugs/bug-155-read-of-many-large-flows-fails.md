# K155: A Read needs one mapping for each flow above 1 MiB, so it cannot exceed vm.max_map_count

Status: fixed

**Found by** the independent, model-run stress test.

**Symptom.** A `Read` of 66,000 flows of 1 MiB plus one byte failed, also with `use_readers`.

**Cause.** `FlowAssembler::HandleFile` mapped each flow's file. A reader stays valid after `Release`, so it needs a
mapping or a descriptor, and both are limited.

**Fix.** From three quarters of the limit on, the client copies further flows to unlinked temporary files of at least
256 MiB, and maps each of those once.

**Cost.** Those flows need temporary space, and the client's I/O thread copies them.

**Tests.** `FlowMapperTest`. Script: `stress/read_of_many_large_flows_fails`.
