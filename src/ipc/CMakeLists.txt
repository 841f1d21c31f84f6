coflow_add_library(coflow_ipc coflow_base absl::function_ref Threads::Threads)
