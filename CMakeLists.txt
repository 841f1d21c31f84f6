cmake_minimum_required(VERSION 3.25)
project(coflow VERSION 0.7.0 LANGUAGES C CXX)

include(cmake/Settings.cmake)
include(cmake/Targets.cmake)
include(cmake/Profile.cmake)

if(COFLOW_BUILD_TESTS)
  enable_testing()
endif()

file(GLOB component_lists CONFIGURE_DEPENDS
  src/*/CMakeLists.txt lab/*/CMakeLists.txt examples/CMakeLists.txt python/CMakeLists.txt
  java/CMakeLists.txt)
if(COFLOW_BUILD_TESTS)
  file(GLOB test_lists CONFIGURE_DEPENDS examples/lucene/CMakeLists.txt
    lab/benchmarks/*/CMakeLists.txt tests/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS component_lists test_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
  # A unity build's generated files include .cc files.
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  set_property(TARGET ${targets} PROPERTY UNITY_BUILD_CODE_BEFORE_INCLUDE
    "// NOLINTNEXTLINE(bugprone-suspicious-include)")
endforeach()
foreach(component base client core ipc net runtime sched shared store wire)
  coflow_apply_profile(coflow_${component})
endforeach()
coflow_apply_profile(coflowd)
add_subdirectory(packaging)
