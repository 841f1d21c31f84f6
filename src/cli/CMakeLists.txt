find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# Commands register themselves from static initializers, which a static library would drop.
file(GLOB command_sources CONFIGURE_DEPENDS *_command.cc)
file(GLOB support_sources CONFIGURE_DEPENDS *.cc)
list(FILTER support_sources EXCLUDE REGEX "(_command|/main)\\.cc$")

add_library(coflow_cli STATIC ${support_sources})
target_link_libraries(coflow_cli PUBLIC coflow_base absl::time CLI11::CLI11
  nlohmann_json::nlohmann_json Threads::Threads)
foreach(component client config net ipc harness cluster bench sim report doctor)
  target_link_libraries(coflow_cli PUBLIC $<TARGET_NAME_IF_EXISTS:coflow_${component}>)
endforeach()

add_executable(coflow main.cc ${command_sources})
target_link_libraries(coflow PRIVATE coflow_cli)
target_compile_definitions(coflow PRIVATE COFLOW_VERSION="${PROJECT_VERSION}")
