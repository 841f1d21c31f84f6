coflow_add_test(bench_test coflow_bench)
add_dependencies(bench_test coflowd)
