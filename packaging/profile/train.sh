#!/bin/bash
# Prepares a configured build directory for profile-guided optimization: builds instrumented
# programs there, runs profile_trainer, and selects the profile for the builds that follow.
# It trains again only if the sources or the compiler's options have changed. If the training cannot
# run, the builds are ordinary ones. See journal/profile-guided-build.md.
#
# Usage: train.sh BUILD_DIRECTORY [JOB_COUNT]
set -euo pipefail

build_directory=$(realpath "$1")
job_count=${2:-$(nproc)}
cache_file=$build_directory/CMakeCache.txt
fingerprint_file=$build_directory/profile-fingerprint
cd "$(dirname "$0")/../.."

set_profile_mode() {
  cmake -S . -B "$build_directory" --log-level=WARNING "-DCOFLOW_PROFILE=$1" >/dev/null
}

compute_fingerprint() {
  {
    grep -E '^CMAKE_(CXX_COMPILER|CXX_FLAGS|UNITY_BUILD):' "$cache_file" | sed 's/:[A-Z]*=/=/'
    find cmake include packaging/profile src -type f -exec sha256sum {} + | sort
  } | sha256sum
}

grep -qx 'COFLOW_SUPPORTS_PROFILE:INTERNAL=ON' "$cache_file" || exit 0
fingerprint=$(compute_fingerprint)
if [[ -f $fingerprint_file && $(<"$fingerprint_file") == "$fingerprint" ]]; then
  set_profile_mode USE
  exit
fi

echo "Training for profile-guided optimization"
rm -f "$fingerprint_file"
set_profile_mode GENERATE
cmake --build "$build_directory" -j "$job_count" --target coflowd profile_trainer
find "$build_directory" -name '*.gcda' -delete
# The path of a Unix socket must be short.
cluster_directory=$(mktemp -d /tmp/coflow-training-XXXXXX)
trap 'rm -rf "$cluster_directory"' EXIT
# The environment must select neither another libcoflow nor another directory for the profiles.
if env -u LD_LIBRARY_PATH -u GCOV_PREFIX -u GCOV_PREFIX_STRIP timeout --foreground 600 \
  "$build_directory/bin/profile_trainer" "$build_directory/bin/coflowd" "$cluster_directory"; then
  echo "$fingerprint" >"$fingerprint_file"
  set_profile_mode USE
else
  echo "warning: the training has failed, so this build will take a tenth more CPU time" >&2
  set_profile_mode OFF
fi
