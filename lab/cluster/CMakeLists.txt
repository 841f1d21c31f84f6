coflow_add_lab_library(coflow_cluster coflow_harness coflow_client coflow_config Threads::Threads)
# asio 1.22 picks its allocator by include order, so one file could free() what another allocated
# with operator new.
target_compile_definitions(coflow_cluster PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
