coflow_add_test(sim_test coflow_sim)
