coflow_add_library(coflow_protocol coflow_sched absl::btree absl::inlined_vector)
