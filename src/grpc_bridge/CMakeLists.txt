if(NOT COFLOW_BUILD_GRPC)
  return()
endif()
find_package(CLI11 REQUIRED)

coflow_add_grpc_library(coflow_grpc_proto coflow_gather.proto)
find_package(PkgConfig REQUIRED)
pkg_check_modules(BACKEND_LIBRARIES REQUIRED IMPORTED_TARGET libnghttp2 zlib)
# The bridge reaches the node only through a Client. From the runtime it takes the embedded
# node, the log and the listening socket.
coflow_add_library(coflow_grpc_bridge coflow_runtime coflow_grpc_proto absl::synchronization
  PkgConfig::BACKEND_LIBRARIES)

add_executable(coflow-grpc main.cc)
target_link_libraries(coflow-grpc PRIVATE coflow_grpc_bridge CLI11::CLI11 coflow_heap)
target_link_options(coflow-grpc PRIVATE LINKER:--as-needed)
