find_library(SODIUM_LIBRARY sodium REQUIRED)
coflow_add_library(coflow_protocol coflow_sched absl::btree absl::inlined_vector ${SODIUM_LIBRARY})
