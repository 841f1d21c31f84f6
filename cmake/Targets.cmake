# A static library of the sources in and below the current directory, except main.cc.
function(coflow_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

# The same for a directory of lab/, whose headers the product's libraries cannot include.
function(coflow_add_lab_library name)
  coflow_add_library(${name} ${ARGN})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/lab)
endfunction()

# A GoogleTest executable of the current directory's sources.
function(coflow_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE GTest::gmock_main ${ARGN})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 300)
endfunction()

# A test that runs `program` with the socket paths of a new local cluster as its arguments.
function(coflow_add_cluster_test name host_count program)
  add_test(NAME ${name} COMMAND run_with_cluster ${host_count} ${program})
  set_tests_properties(${name} PROPERTIES TIMEOUT 300 ${ARGN})
endfunction()

# A static library of the messages and gRPC stubs of one .proto file.
function(coflow_add_grpc_library name proto_file)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET grpc++ protobuf)
  find_program(PROTOC protoc REQUIRED)
  find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
  cmake_path(ABSOLUTE_PATH proto_file)
  cmake_path(GET proto_file PARENT_PATH proto_directory)
  cmake_path(GET proto_file STEM stem)
  set(outputs ${stem}.pb.cc ${stem}.pb.h ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
  add_custom_command(OUTPUT ${outputs} DEPENDS ${proto_file}
    COMMAND ${PROTOC} --proto_path=${proto_directory} --cpp_out=. --grpc_out=.
      --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${proto_file})
  add_library(${name} STATIC ${outputs})
  set_target_properties(${name} PROPERTIES UNITY_BUILD OFF)
  target_include_directories(${name} SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PUBLIC PkgConfig::GRPC)
endfunction()

include(GoogleTest)
