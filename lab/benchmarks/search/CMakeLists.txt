add_executable(addressing_bench addressing_bench.cc)
target_link_libraries(addressing_bench PRIVATE coflow::coflow)
