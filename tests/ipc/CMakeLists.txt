coflow_add_test(ipc_test coflow_ipc)
