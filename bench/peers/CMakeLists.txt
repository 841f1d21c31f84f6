find_package(OpenSSL REQUIRED)

add_library(peer_support STATIC support.cc fan_in.cc)
target_link_libraries(peer_support PUBLIC coflow_base)

add_executable(peer_tcp_replay tcp_replay_main.cc tcp_worker.cc)
target_link_libraries(peer_tcp_replay PRIVATE peer_support coflow_harness)

add_executable(peer_fan_in fan_in_main.cc coflow_fan_in.cc udp_fan_in.cc)
target_link_libraries(peer_fan_in PRIVATE peer_support coflow_client)

add_executable(peer_bulk bulk_main.cc)
target_link_libraries(peer_bulk PRIVATE peer_support coflow_client OpenSSL::SSL)

if(COFLOW_BUILD_GRPC)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(PEER_GRPC REQUIRED IMPORTED_TARGET grpc++ protobuf)
  find_program(PROTOC protoc REQUIRED)
  find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
  add_custom_command(
    OUTPUT fan_in.pb.cc fan_in.pb.h fan_in.grpc.pb.cc fan_in.grpc.pb.h
    COMMAND ${PROTOC} --proto_path=${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=. --grpc_out=.
            --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} fan_in.proto
    DEPENDS fan_in.proto)
  add_executable(peer_grpc_fan_in grpc_fan_in_main.cc grpc_fan_in.cc fan_in.pb.cc fan_in.grpc.pb.cc)
  target_include_directories(peer_grpc_fan_in SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(peer_grpc_fan_in PRIVATE peer_support PkgConfig::PEER_GRPC
    absl::synchronization)
endif()
