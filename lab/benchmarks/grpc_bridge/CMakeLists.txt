if(COFLOW_BUILD_GRPC)
  find_package(CLI11 REQUIRED)
  coflow_add_grpc_library(bridge_bench_proto shard.proto)
  add_executable(grpc_bridge_bench main.cc callers.cc shard_server.cc workload.cc)
  target_link_libraries(grpc_bridge_bench PRIVATE coflow_cluster peer_support coflow_grpc_proto
    bridge_bench_proto absl::synchronization CLI11::CLI11)
  add_dependencies(grpc_bridge_bench coflow-grpc coflowd)
endif()
