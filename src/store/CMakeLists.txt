coflow_add_library(coflow_store coflow_base absl::btree absl::inlined_vector Threads::Threads)
