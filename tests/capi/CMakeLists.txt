add_executable(capi_test capi_test.c)
set_target_properties(capi_test PROPERTIES
  C_STANDARD 99 C_EXTENSIONS OFF RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_compile_options(capi_test PRIVATE -Wpedantic)
# As C++, so that a sanitizer's C++ runtime is linked for libcoflow.
set_target_properties(capi_test PROPERTIES LINKER_LANGUAGE CXX)
target_link_libraries(capi_test PRIVATE coflow::coflow)

coflow_add_cluster_test(CApi.RunsOnLocalCluster 2 $<TARGET_FILE:capi_test>)
add_test(NAME SharedLibrary.ExportsOnlyThePublicApi
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_exports.sh $<TARGET_FILE:coflow_shared>
    ${PROJECT_SOURCE_DIR}/include/coflow)
