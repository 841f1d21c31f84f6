# The fault campaign, linked with mutant.cc. run_mutants.py fills that file with a modified copy of
# one source file, whose definitions take the place of the library's.
set(mutant_source ${CMAKE_CURRENT_BINARY_DIR}/mutant.cc)
file(TOUCH ${mutant_source})
add_executable(mutant_campaign EXCLUDE_FROM_ALL campaign_main.cc ${mutant_source})
set_target_properties(mutant_campaign PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(mutant_campaign PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(mutant_campaign PRIVATE coflow_sim)
