# A program of its own, because the node's libraries would slow the start of every `coflow` command.
# It has the allocator and the link-time optimization of coflowd.
find_package(CLI11 REQUIRED)

add_executable(coflow-bench-host main.cc)
target_link_libraries(coflow-bench-host PRIVATE coflow_bench coflow_runtime coflow_heap CLI11::CLI11)
target_link_options(coflow-bench-host PRIVATE LINKER:--as-needed)
set_target_properties(coflow-bench-host PROPERTIES COFLOW_USES_LTO ON)
# `coflow bench` needs it wherever it needs coflowd. The training of a profile does not.
if(NOT COFLOW_PROFILE STREQUAL "GENERATE")
  cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR}
    CALL add_dependencies coflowd coflow-bench-host)
endif()
