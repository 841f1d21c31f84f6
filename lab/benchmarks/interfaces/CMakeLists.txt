add_executable(interface_bench interface_bench.cc)
target_link_libraries(interface_bench PRIVATE coflow::coflow)
