# Microbenchmarks of the link; build them by name.
add_executable(link_bench EXCLUDE_FROM_ALL link_bench.cc)
target_link_libraries(link_bench PRIVATE coflow_net)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_executable(cipher_bench EXCLUDE_FROM_ALL cipher_bench.cc)
  target_link_libraries(cipher_bench PRIVATE coflow_net crypto)
endif()
