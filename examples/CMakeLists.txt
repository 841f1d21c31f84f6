# The examples link libcoflow as an installed consumer does.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_executable(fan_out fan_out.cc)
target_link_libraries(fan_out PRIVATE coflow::coflow)
if(COFLOW_BUILD_TESTS)
  coflow_add_cluster_test(Examples.FanOut 4 $<TARGET_FILE:fan_out> PASS_REGULAR_EXPRESSION
    "^hits of shard 0\nhits of shard 1\nhits of shard 2\n3 of 3 shards replied\n$")
endif()

foreach(program shard aggregator root)
  add_executable(search_${program} search/${program}.cc)
  target_link_libraries(search_${program} PRIVATE coflow::coflow)
endforeach()
