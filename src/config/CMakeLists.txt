find_package(tomlplusplus REQUIRED)

coflow_add_library(coflow_config coflow_net absl::cleanup absl::inlined_vector absl::time)
target_link_libraries(coflow_config PRIVATE tomlplusplus::tomlplusplus)
