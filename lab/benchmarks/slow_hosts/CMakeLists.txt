find_package(CLI11 REQUIRED)
add_executable(slow_hosts_bench main.cc process_fleet.cc)
target_link_libraries(slow_hosts_bench PRIVATE coflow_sim coflow_cluster coflow_runtime coflow_heap CLI11::CLI11)
