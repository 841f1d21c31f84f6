find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# Commands register themselves from static initializers, which a static library would drop.
file(GLOB command_sources CONFIGURE_DEPENDS *_command.cc)
file(GLOB support_sources CONFIGURE_DEPENDS *.cc)
list(FILTER support_sources EXCLUDE REGEX "(_command|/main|/embedded_libraries)\\.cc$")

add_library(coflow_cli STATIC ${support_sources})
# It is twice on the link line of `coflow`; see cmake/Settings.cmake.
target_compile_options(coflow_cli PRIVATE -fno-lto)
target_link_libraries(coflow_cli PUBLIC coflow_base absl::time CLI11::CLI11
  nlohmann_json::nlohmann_json Threads::Threads)
foreach(component client config net ipc doctor store)
  target_link_libraries(coflow_cli PUBLIC $<TARGET_NAME_IF_EXISTS:coflow_${component}>)
endforeach()

add_executable(coflow main.cc ${command_sources})
target_link_libraries(coflow PRIVATE coflow_cli)
target_compile_definitions(coflow PRIVATE COFLOW_VERSION="${PROJECT_VERSION}")

# Sanitizers bring their own allocator and runtime.
if(NOT COFLOW_SANITIZER AND NOT COFLOW_BUILD_FUZZERS)
  # For `coflow sim`. Unlike tcmalloc it starts quickly; see journal/simulator-speed.md.
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_libraries(coflow PRIVATE ${MIMALLOC_LIBRARY})
  target_compile_definitions(coflow PRIVATE COFLOW_USES_MIMALLOC)

  # Loading shared C++ libraries would be most of a command's time; see journal/cli-start.md.
  find_package(PkgConfig REQUIRED)
  find_package(tomlplusplus REQUIRED)
  pkg_check_modules(ABSL REQUIRED absl_flat_hash_map absl_strings absl_time)
  list(FILTER ABSL_LDFLAGS INCLUDE REGEX "^-(L|labsl_)")
  list(JOIN ABSL_LDFLAGS "," absl_flags)
  target_sources(coflow PRIVATE embedded_libraries.cc)
  set_source_files_properties(embedded_libraries.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  target_link_libraries(coflow PRIVATE tomlplusplus::tomlplusplus)
  target_link_options(coflow PRIVATE -static-libstdc++ -static-libgcc
    LINKER:--as-needed,--push-state,-Bstatic,--whole-archive,${absl_flags},--pop-state)
endif()
