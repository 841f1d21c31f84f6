find_package(CLI11 REQUIRED)

# Sanitizers bring their own allocator.
if(NOT COFLOW_SANITIZER AND NOT COFLOW_BUILD_FUZZERS)
  find_library(TCMALLOC_LIBRARY libtcmalloc_minimal.a REQUIRED)
  set(allocator ${TCMALLOC_LIBRARY})
  set_source_files_properties(heap.cc PROPERTIES COMPILE_DEFINITIONS COFLOW_USES_TCMALLOC)
endif()

add_library(coflow_heap STATIC heap.cc)
target_include_directories(coflow_heap PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(coflow_heap PUBLIC ${allocator})

add_executable(coflowd main.cc main_loop.cc startup_monitor.cc)
target_link_libraries(coflowd PRIVATE coflow_runtime CLI11::CLI11 coflow_heap)
target_link_options(coflowd PRIVATE LINKER:--as-needed)
set_target_properties(coflowd PROPERTIES COFLOW_USES_LTO ON)
