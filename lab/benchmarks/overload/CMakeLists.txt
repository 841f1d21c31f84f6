find_package(CLI11 REQUIRED)
add_executable(overload_bench main.cc testbed.cc)
target_link_libraries(overload_bench PRIVATE coflow_cluster coflow_client CLI11::CLI11)
