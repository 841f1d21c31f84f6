set(releases_directory ${CMAKE_CURRENT_BINARY_DIR}/releases)
foreach(version 0.1.0 0.2.0 0.3.0 0.4.0 0.5.0 0.6.0 0.7.0)
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/data_directory_${version}.tar.xz
    DESTINATION ${releases_directory}/${version})
endforeach()

coflow_add_test(compatibility_test coflow_sim)
target_compile_definitions(compatibility_test PRIVATE RELEASES_DIRECTORY="${releases_directory}"
  SOURCE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
