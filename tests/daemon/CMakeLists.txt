coflow_add_test(daemon_test coflow_cluster coflow_runtime)
add_dependencies(daemon_test coflowd)
target_compile_definitions(daemon_test PRIVATE COFLOWD_PATH="$<TARGET_FILE:coflowd>")
