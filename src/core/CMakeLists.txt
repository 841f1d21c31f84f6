coflow_add_library(coflow_core coflow_wire coflow_sched absl::btree)
