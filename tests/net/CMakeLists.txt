find_package(OpenSSL REQUIRED)

coflow_add_test(net_test coflow_net OpenSSL::Crypto)
