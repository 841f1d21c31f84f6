find_library(SODIUM_LIBRARY sodium REQUIRED)
coflow_add_library(coflow_wire coflow_base absl::inlined_vector ${SODIUM_LIBRARY})
