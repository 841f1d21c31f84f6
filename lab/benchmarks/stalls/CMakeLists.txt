find_package(CLI11 REQUIRED)
add_executable(stall_load stall_load.cc)
target_link_libraries(stall_load PRIVATE coflow_client CLI11::CLI11)
