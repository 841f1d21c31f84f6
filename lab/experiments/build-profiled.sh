#!/bin/bash
# Builds coflow, coflowd and libcoflow with GCC's profile-guided optimization, in build-profiled.
# It compiles twice, and runs three short benchmarks on local daemons in between. The result takes
# about 5% less CPU time on a shard and 12% less on a lead. It is not the default, because it doubles
# the build's time and is not reproducible; see journal/working-set.md.
set -euo pipefail
cd "$(dirname "$0")/../.."

directory=build-profiled

# Arguments: the build type, and its compiler flags. The profiles stay beside the object files.
build_programs() {
  cmake -G Ninja -S . -B "$directory" --log-level=WARNING -DCMAKE_UNITY_BUILD=ON \
    -DCOFLOW_BUILD_TESTS=OFF "-DCMAKE_BUILD_TYPE=$1" "-DCMAKE_CXX_FLAGS=$2"
  cmake --build "$directory" -j "${JOBS:-$(nproc)}" --target coflow coflowd coflow_shared
}

run_training() {
  "$directory/bin/coflow" bench --no-shaping --link-mbps 10000 --duration-s 4 "$@" >/dev/null
}

rm -rf "$directory"
build_programs None '-O2 -DNDEBUG -fprofile-generate'
run_training --workload uniform --hosts 64 --mtu 9000 --embedded
run_training --workload uniform --hosts 64
run_training --workload light --hosts 8 --api stored --load 0.05
# Code that the training has not reached is optimized as usual.
build_programs Release '-fprofile-use -fprofile-partial-training -fprofile-correction -Wno-missing-profile'
