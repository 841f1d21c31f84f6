coflow_add_test(core_test coflow_sim)
