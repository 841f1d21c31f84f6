find_package(CLI11 REQUIRED)
add_executable(data_path_bench main.cc coflow_host.cc load.cc minimal_host.cc)
# The hosts use the shared library, so that LD_LIBRARY_PATH can select another build of it.
target_link_libraries(data_path_bench PRIVATE coflow::coflow peer_support coflow_config coflow_net
  CLI11::CLI11)
