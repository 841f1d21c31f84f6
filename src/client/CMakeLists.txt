coflow_add_library(coflow_client coflow_ipc absl::btree Threads::Threads)
# GCC 12 reports the inactive alternatives of a moved std::variant.
set_source_files_properties(connection.cc PROPERTIES
  COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
