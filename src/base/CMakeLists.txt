coflow_add_library(coflow_base fmt::fmt absl::strings absl::flat_hash_map)
