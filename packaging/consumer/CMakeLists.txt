# A project that uses an installed libcoflow; see check-install.sh.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

find_package(coflow 0.7 REQUIRED)
add_executable(fan_out fan_out.cc)
target_link_libraries(fan_out PRIVATE coflow::coflow)
