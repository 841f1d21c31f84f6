coflow_add_library(coflow_store coflow_base Threads::Threads)
