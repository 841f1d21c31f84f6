foreach(program gather_bench interface_bench)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE coflow::coflow)
endforeach()
