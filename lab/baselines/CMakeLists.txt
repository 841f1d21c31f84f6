add_library(coflow_baselines STATIC d2cas.cc dcoflow.cc global_view.cc local_policies.cc varys.cc)
target_include_directories(coflow_baselines PUBLIC ${PROJECT_SOURCE_DIR}/lab)
target_link_libraries(coflow_baselines PUBLIC coflow_sched coflow_harness)

add_executable(baseline_fluid fluid_main.cc)
target_link_libraries(baseline_fluid PRIVATE coflow_baselines)

# Policies register themselves from static initializers, which a static library would drop.
add_library(coflow_baseline_registration OBJECT registration.cc)
target_link_libraries(coflow_baseline_registration PUBLIC coflow_baselines coflow_sim)
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR}
  CALL target_link_libraries coflow PRIVATE coflow_baseline_registration)
