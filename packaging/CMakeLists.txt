# Install rules, and the training run of profile-guided optimization.
include(CMakePackageConfigHelpers)

add_executable(profile_trainer profile/profile_trainer.cc)
target_link_libraries(profile_trainer PRIVATE coflow::coflow Threads::Threads)
set_property(TARGET profile_trainer PROPERTY UNITY_BUILD OFF)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/coflow)
install(TARGETS coflow coflowd coflow-bench-host)
install(TARGETS coflow_shared EXPORT coflow-targets)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/coflow TYPE INCLUDE)
install(EXPORT coflow-targets NAMESPACE coflow:: FILE coflow-config.cmake
  DESTINATION ${config_directory})
write_basic_package_version_file(coflow-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/coflow-config-version.cmake
  DESTINATION ${config_directory})

# Relative to the .pc file, so that `cmake --install --prefix` works.
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR
  BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig OUTPUT_VARIABLE relative_include_directory)
configure_file(coflow.pc.in coflow.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/coflow.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# A Go module is installed as source.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/go DESTINATION ${CMAKE_INSTALL_DATADIR}/coflow
  PATTERN *_test.go EXCLUDE PATTERN internal EXCLUDE)

if(COFLOW_BUILD_GRPC)
  install(TARGETS coflow-grpc)
  install(FILES ${PROJECT_SOURCE_DIR}/src/grpc_bridge/coflow_gather.proto
    DESTINATION ${CMAKE_INSTALL_DATADIR}/coflow)
endif()

if(COFLOW_BUILD_PYTHON)
  set(COFLOW_INSTALL_PYTHONDIR lib/python3/dist-packages CACHE STRING
    "Directory of the Python package, relative to the prefix")
  install(TARGETS coflow_python DESTINATION ${COFLOW_INSTALL_PYTHONDIR}/coflow)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/coflow DESTINATION ${COFLOW_INSTALL_PYTHONDIR}
    PATTERN __pycache__ EXCLUDE)
endif()
