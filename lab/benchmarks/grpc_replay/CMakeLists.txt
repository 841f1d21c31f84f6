if(COFLOW_BUILD_GRPC)
  coflow_add_grpc_library(peer_replay_proto replay.proto)
  add_executable(peer_grpc_replay main.cc grpc_caller.cc grpc_shard.cc queue_loop.cc)
  target_link_libraries(peer_grpc_replay PRIVATE coflow_bench peer_support peer_replay_proto
    absl::synchronization)
endif()
