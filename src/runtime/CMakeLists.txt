find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)

coflow_add_library(coflow_runtime
  coflow_client coflow_config coflow_doctor coflow_ipc coflow_net coflow_core coflow_store
  nlohmann_json::nlohmann_json prometheus-cpp::core spdlog::spdlog)
target_compile_definitions(coflow_runtime PUBLIC COFLOWD_VERSION="${PROJECT_VERSION}")
