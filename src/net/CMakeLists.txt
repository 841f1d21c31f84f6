find_library(SODIUM_LIBRARY sodium REQUIRED)
# The AES-GCM implementation; see gcm.h.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(GCM_LIBRARY IPSec_MB REQUIRED)
else()
  find_library(GCM_LIBRARY crypto REQUIRED)
endif()

coflow_add_library(coflow_net
  coflow_base coflow_wire absl::cleanup absl::flat_hash_map absl::function_ref Threads::Threads
  ${SODIUM_LIBRARY} ${GCM_LIBRARY})
