# `coflow sim`, `bench`, `cluster` and `report`. Commands register themselves from static
# initializers, which a static library would drop.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(coflow_lab_commands OBJECT ${sources})
target_link_libraries(coflow_lab_commands PUBLIC coflow_bench coflow_sim coflow_report coflow_cli)
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR}
  CALL target_link_libraries coflow PRIVATE coflow_lab_commands)
