#!/bin/bash
# Builds release 0.6.0 with this checkout's benchmarks, and the first working version, from the Git
# history. The programs are in DIRECTORY/0.6.0/build/bin and DIRECTORY/first/build/bin.
set -euo pipefail

output_directory=${1:?usage: build_earlier_versions.sh DIRECTORY}
root=$(cd "$(dirname "$0")/../.." && pwd)

# Arguments: a commit and a directory name.
extract_commit() {
  mkdir -p "$output_directory/$2"
  git -C "$root" archive "$1" | tar -x -C "$output_directory/$2"
}

# Arguments: a directory name and the targets.
build_targets() {
  cmake -G Ninja -S "$output_directory/$1" -B "$output_directory/$1/build" -DCOFLOW_BUILD_GRPC=ON
  cmake --build "$output_directory/$1/build" --target "${@:2}"
}

extract_commit 838f1ca7 0.6.0
# The library's ABI has changed, so the benchmarks are compiled against the old headers.
tar -C "$root" -c lab/bench/allowed_cpus.h lab/benchmarks/{data_path,grpc_bridge,peers,probes} |
  tar -x -C "$output_directory/0.6.0"
build_targets 0.6.0 coflow coflowd coflow-bench-host data_path_bench gather_probe grpc_bridge_bench \
  overload_bench peer_bulk peer_fan_in

extract_commit 34b8a69 first
build_targets first coflow coflowd peer_bulk
