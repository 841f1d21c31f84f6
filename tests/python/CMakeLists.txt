if(NOT COFLOW_BUILD_PYTHON)
  return()
endif()

find_package(Python REQUIRED COMPONENTS Interpreter)
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
# `make test-dask` runs these, with an interpreter that has Dask.
list(FILTER test_files EXCLUDE REGEX "/test_dask[^/]*$")
if(NOT COFLOW_BUILD_GRPC)
  list(FILTER test_files EXCLUDE REGEX "/test_grpc_bridge\\.py$")
endif()
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM name)
  add_test(NAME Python.${name} COMMAND Python::Interpreter -B -m pytest -q ${test_file})
  set_tests_properties(Python.${name} PROPERTIES TIMEOUT 600 COST 600 ENVIRONMENT
    "PYTHONPATH=${PROJECT_BINARY_DIR}/python;COFLOW_BUILD_DIRECTORY=${PROJECT_BINARY_DIR}")
endforeach()
