# It replaces operator new, as the sanitizers do.
if(NOT COFLOW_SANITIZER)
  coflow_add_test(allocations_test coflow_cluster coflow_runtime)
  target_sources(allocations_test PRIVATE ../daemon/cluster_fixture.cc)
  foreach(function epoll_ctl epoll_wait recvmmsg sendmmsg timerfd_settime write)
    target_link_options(allocations_test PRIVATE LINKER:--wrap=${function})
  endforeach()
  target_compile_definitions(allocations_test PRIVATE COFLOWD_PATH="$<TARGET_FILE:coflowd>")
endif()
