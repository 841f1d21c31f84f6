option(COFLOW_BUILD_TESTS "Build the tests" ON)
option(COFLOW_BUILD_PYTHON "Build the Python package; needs pybind11" OFF)
option(COFLOW_BUILD_JAVA "Build the Java library; needs JDK 17" OFF)
option(COFLOW_BUILD_GRPC "Build coflow-grpc, and the benchmarks that need gRPC" OFF)
option(COFLOW_BUILD_FUZZERS "Build the libFuzzer targets; needs Clang" OFF)
set(COFLOW_SANITIZER "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_CXX_FLAGS_SANITIZE "-O1 -g1 -fno-omit-frame-pointer")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
if(CMAKE_UNITY_BUILD)
  # GCC takes a source that the generated file includes for a header.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endif()
if(COFLOW_SANITIZER)
  add_compile_options(-fsanitize=${COFLOW_SANITIZER} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${COFLOW_SANITIZER})
endif()
if(COFLOW_BUILD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
  add_link_options(-fsanitize=fuzzer-no-link)
endif()
# coflowd and libcoflow are linked with LTO, which makes a wake-up up to a tenth cheaper
# (journal/wake-up-cost.md). The objects also hold ordinary code, so that every other target links
# as fast as without it.
# GNU ld reports multiple definitions if such a library is twice on a link line, so list a target's
# libraries before their dependencies.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_BUILD_TYPE STREQUAL "Release")
  add_compile_options(-flto -ffat-lto-objects)
  add_link_options($<IF:$<BOOL:$<TARGET_PROPERTY:COFLOW_USES_LTO>>,-flto=auto,-fno-lto>)
endif()

include(GNUInstallDirs)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
# Debian's libspdlog exports an older fmt::vformat, which aborts on incomplete UTF-8 and would
# take the place of libfmt's.
add_compile_definitions(FMT_HEADER_ONLY)
find_package(Threads REQUIRED)
if(COFLOW_BUILD_TESTS)
  find_package(GTest REQUIRED)
endif()
