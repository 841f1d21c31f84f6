coflow_add_library(coflow_net coflow_base absl::function_ref Threads::Threads)
