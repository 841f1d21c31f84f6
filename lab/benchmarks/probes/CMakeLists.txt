add_executable(fan_in_probe fan_in_probe.cc)
target_link_libraries(fan_in_probe PRIVATE Threads::Threads)
# It uses the shared library, so that LD_LIBRARY_PATH can select another build of it.
add_executable(gather_probe gather_probe.cc)
target_link_libraries(gather_probe PRIVATE coflow::coflow)
