# Profile-guided optimization of the node and the client. packaging/profile/train.sh sets the mode.
# The profiles are beside the object files. See journal/profile-guided-build.md.
set(COFLOW_PROFILE OFF CACHE STRING "Profile-guided optimization: OFF, GENERATE or USE")
set(COFLOW_SUPPORTS_PROFILE OFF CACHE INTERNAL "")
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_BUILD_TYPE STREQUAL "Release" AND
    NOT COFLOW_SANITIZER AND NOT CMAKE_CROSSCOMPILING)
  set(COFLOW_SUPPORTS_PROFILE ON CACHE INTERNAL "")
else()
  set(COFLOW_PROFILE OFF)
endif()
# GENERATE holds for one configuration, so that an interrupted training instruments no later build.
if(COFLOW_PROFILE STREQUAL "GENERATE")
  set(COFLOW_PROFILE GENERATE)
  set_property(CACHE COFLOW_PROFILE PROPERTY VALUE OFF)
endif()

function(coflow_apply_profile target)
  if(COFLOW_PROFILE STREQUAL "GENERATE")
    target_compile_options(${target} PRIVATE -fprofile-generate -fno-lto -g0)
    target_link_options(${target} PUBLIC -fprofile-generate)
  elseif(COFLOW_PROFILE STREQUAL "USE")
    # A function that has changed since the training, or has not run in it, is optimized as usual.
    target_compile_options(${target} PRIVATE -fprofile-use -fprofile-partial-training
      -fprofile-correction -Wno-missing-profile -Wno-coverage-mismatch)
    # -fprofile-use implies these passes, which copy code. A call runs most of its code only once.
    target_compile_options(${target} PRIVATE -fno-unroll-loops -fno-peel-loops -fno-tracer
      -fno-unswitch-loops -fno-split-loops)
    # GCC 12 reports std::vector::insert wrongly once it has inlined it.
    target_compile_options(${target} PRIVATE -Wno-stringop-overflow)
    target_link_options(${target} PRIVATE -Wno-stringop-overflow)
  endif()
endfunction()
