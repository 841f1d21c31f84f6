foreach(program capi_test capi_gather_test capi_callback_test capi_lifetime_test capi_memory_test)
  add_executable(${program} ${program}.c)
  # Linked as C++, so that a sanitizer's C++ runtime is linked for libcoflow.
  set_target_properties(${program} PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF LINKER_LANGUAGE CXX
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_compile_options(${program} PRIVATE -Wpedantic)
  target_link_libraries(${program} PRIVATE coflow::coflow)
endforeach()

coflow_add_cluster_test(CApi.GathersOnLocalCluster 3 $<TARGET_FILE:capi_gather_test>)
coflow_add_cluster_test(CApi.CallbacksMayPrecedeTheReturn 2 $<TARGET_FILE:capi_callback_test>)
coflow_add_cluster_test(CApi.ReleasesContextsOnce 2 $<TARGET_FILE:capi_lifetime_test>)
coflow_add_cluster_test(CApi.RunsOnLocalCluster 2 $<TARGET_FILE:capi_test>)
# A sanitizer has its own allocator, and maps more than the limit.
if(NOT COFLOW_SANITIZER)
  coflow_add_cluster_test(CApi.SurvivesAnExhaustedHeap 2 $<TARGET_FILE:capi_memory_test>)
endif()
add_test(NAME SharedLibrary.StaysLoaded COMMAND readelf --dynamic $<TARGET_FILE:coflow_shared>)
set_tests_properties(SharedLibrary.StaysLoaded PROPERTIES PASS_REGULAR_EXPRESSION NODELETE)
add_test(NAME SharedLibrary.ExportsOnlyThePublicApi
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_exports.sh $<TARGET_FILE:coflow_shared>
    ${PROJECT_SOURCE_DIR}/include/coflow)
