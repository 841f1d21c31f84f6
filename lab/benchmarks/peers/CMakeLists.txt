find_package(OpenSSL REQUIRED)

add_library(peer_support STATIC support.cc fan_in.cc fan_in_capacity.cc)
target_link_libraries(peer_support PUBLIC coflow_base)

add_executable(peer_tcp_replay tcp_replay_main.cc tcp_worker.cc)
target_link_libraries(peer_tcp_replay PRIVATE peer_support coflow_harness)

add_executable(peer_fan_in fan_in_main.cc coflow_fan_in.cc gather_fan_in.cc tls_fan_in.cc
  udp_fan_in.cc)
target_link_libraries(peer_fan_in PRIVATE peer_support coflow_runtime OpenSSL::SSL)
# It embeds a node, so it is linked as libcoflow is.
set_target_properties(peer_fan_in PROPERTIES COFLOW_USES_LTO ON)

add_executable(peer_bulk bulk_main.cc)
target_link_libraries(peer_bulk PRIVATE peer_support coflow_client OpenSSL::SSL)

if(COFLOW_BUILD_GRPC)
  coflow_add_grpc_library(peer_fan_in_proto fan_in.proto)
  add_executable(peer_grpc_fan_in grpc_fan_in_main.cc grpc_fan_in.cc)
  target_link_libraries(peer_grpc_fan_in PRIVATE peer_support peer_fan_in_proto
    absl::synchronization)
  # gRPC allocates heavily, and its users link a faster allocator.
  if(NOT COFLOW_SANITIZER AND NOT COFLOW_BUILD_FUZZERS)
    find_library(TCMALLOC_SHARED_LIBRARY tcmalloc_minimal REQUIRED)
    target_link_libraries(peer_grpc_fan_in PRIVATE ${TCMALLOC_SHARED_LIBRARY})
  endif()
endif()
target_include_directories(peer_support PUBLIC ${PROJECT_SOURCE_DIR}/lab)
