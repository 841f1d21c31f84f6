find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)

coflow_add_library(coflow_daemon
  coflow_config coflow_doctor coflow_ipc coflow_net coflow_protocol coflow_store
  nlohmann_json::nlohmann_json prometheus-cpp::pull spdlog::spdlog)
target_compile_definitions(coflow_daemon PUBLIC COFLOWD_VERSION="${PROJECT_VERSION}")

# Sanitizers bring their own allocator.
if(NOT COFLOW_SANITIZER AND NOT COFLOW_BUILD_FUZZERS)
  find_library(TCMALLOC_LIBRARY libtcmalloc_minimal.a REQUIRED)
  set(allocator ${TCMALLOC_LIBRARY})
  set_source_files_properties(heap.cc PROPERTIES COMPILE_DEFINITIONS COFLOW_USES_TCMALLOC)
endif()

add_executable(coflowd main.cc)
target_link_libraries(coflowd PRIVATE coflow_daemon CLI11::CLI11 ${allocator})
target_link_options(coflowd PRIVATE LINKER:--as-needed)
set_target_properties(coflowd PROPERTIES COFLOW_USES_LTO ON)
