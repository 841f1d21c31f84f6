find_package(CLI11 REQUIRED)
add_executable(late_notices_bench EXCLUDE_FROM_ALL late_notices.cc)
target_link_libraries(late_notices_bench PRIVATE coflow_cluster CLI11::CLI11)
