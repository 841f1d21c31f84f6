coflow_add_library(coflow_client coflow_base absl::btree Threads::Threads)
