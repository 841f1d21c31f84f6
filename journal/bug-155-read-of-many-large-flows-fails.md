# K155: A Read needs one mapping for each flow above 1 MiB, so it cannot exceed vm.max_map_count

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** A Read needs one mapping for each flow above 1 MiB, so it cannot exceed vm.max_map_count. A host receives 66,000 flows of 1 MiB plus one byte (69 GB), and the job reads them with use_readers. The flows are zeros, and the script punches holes into the received files, which keeps their contents and saves the space. The control has 2,000 flows. It runs for about 2 minutes.

**Cause.** By the code, `FlowAssembler::HandleFile` maps each flow's file as it arrives. A reader stays valid after `Release`, so it
needs a mapping or a descriptor for each file, and both are limited. The `Read` fails with an error; nothing is lost, and `flow_ids`
reads a part.

**No fix was tried.** The daemon would have to keep a released flow's file for as long as a client has its reader, and pass it on demand.

**Tests.** `tests/reproductions/stress/read_of_many_large_flows_fails.py`, expected to fail.
