coflow_add_test(cli_test coflow_cluster coflow_report coflow_cli coflow_runtime)
add_dependencies(cli_test coflow coflowd)
target_compile_definitions(cli_test PRIVATE
  COFLOW_PATH="$<TARGET_FILE:coflow>" COFLOWD_PATH="$<TARGET_FILE:coflowd>")
