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

# Ends a test that hangs. The sanitizers slow a simulation down by a factor of 10 to 30.
if(COFLOW_SANITIZER)
  set(COFLOW_TEST_TIMEOUT 900)
else()
  set(COFLOW_TEST_TIMEOUT 300)
endif()

# A GoogleTest executable of the current directory's sources. With STARTS_FIRST, a parallel CTest
# starts its tests before the others, even in a new build directory, which has no measured times.
function(coflow_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test STARTS_FIRST "" "")
  set(properties TIMEOUT ${COFLOW_TEST_TIMEOUT})
  if(test_STARTS_FIRST)
    list(APPEND properties COST ${COFLOW_TEST_TIMEOUT})
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE GTest::gmock_main ${test_UNPARSED_ARGUMENTS})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT ${COFLOW_TEST_TIMEOUT}
    PROPERTIES ${properties})
endfunction()

# A test that runs `program` with the socket paths of a new local cluster as its arguments.
function(coflow_add_cluster_test name host_count program)
  add_test(NAME ${name} COMMAND run_with_cluster ${host_count} ${program})
  set_tests_properties(${name} PROPERTIES TIMEOUT ${COFLOW_TEST_TIMEOUT} ${ARGN})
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
