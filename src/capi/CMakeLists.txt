# libcoflow: the C API and the C++ client, with everything else hidden. The C API refers to every
# object file of the client, so the linker takes them all from the static library.
add_library(coflow_shared SHARED capi.cc errors.cc gather.cc)
add_library(coflow::coflow ALIAS coflow_shared)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(coflow_shared PROPERTIES
  OUTPUT_NAME coflow EXPORT_NAME coflow VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${exports} COFLOW_USES_LTO ON)
target_compile_definitions(coflow_shared PRIVATE COFLOW_VERSION="${PROJECT_VERSION}")
target_compile_features(coflow_shared INTERFACE cxx_std_20)
target_include_directories(coflow_shared PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(coflow_shared PRIVATE coflow_runtime)
# Its background threads and its new_handler outlive every client, so dlclose must not unmap it.
target_link_options(coflow_shared PRIVATE LINKER:--version-script=${exports} LINKER:--gc-sections
  LINKER:-z,nodelete)
