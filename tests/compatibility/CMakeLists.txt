set(archive ${CMAKE_CURRENT_SOURCE_DIR}/data_directory_0.1.0.tar.xz)
set(release_directory ${CMAKE_CURRENT_BINARY_DIR}/0.1.0)
file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${release_directory})

coflow_add_test(compatibility_test coflow_sim)
target_compile_definitions(compatibility_test PRIVATE RELEASE_DIRECTORY="${release_directory}")
