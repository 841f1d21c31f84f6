find_library(XXHASH_LIBRARY xxhash REQUIRED)

coflow_add_library(coflow_base ${XXHASH_LIBRARY} fmt::fmt absl::strings absl::time
  absl::flat_hash_map)
