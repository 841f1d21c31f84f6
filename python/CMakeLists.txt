if(NOT COFLOW_BUILD_PYTHON)
  return()
endif()

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

# An importable package in build/python. The extension links the client and the node statically, so
# that a wheel does not need libcoflow.
set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/coflow)
file(GLOB native_sources CONFIGURE_DEPENDS native/*.cc)
Python_add_library(coflow_python MODULE WITH_SOABI ${native_sources})
set_target_properties(coflow_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory} CXX_VISIBILITY_PRESET hidden)
target_compile_definitions(coflow_python PRIVATE COFLOW_VERSION="${PROJECT_VERSION}")
target_link_libraries(coflow_python PRIVATE coflow_runtime pybind11::headers)
target_link_options(coflow_python PRIVATE LINKER:--exclude-libs,ALL)

file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/coflow
  coflow/*.py coflow/*.pyi coflow/py.typed)
foreach(file IN LISTS package_files)
  configure_file(coflow/${file} ${package_directory}/${file} COPYONLY)
endforeach()
