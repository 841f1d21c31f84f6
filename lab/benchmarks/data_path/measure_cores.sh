#!/bin/bash
# Measures how one aggregator uses several cores; see README.md.
# Usage: measure_cores.sh BUILD_DIRECTORY [REPEAT_COUNT [SECTION...]]
set -euo pipefail

bench=${1:?usage: measure_cores.sh BUILD_DIRECTORY [REPEAT_COUNT [SECTION...]]}/bin/data_path_bench
repeat_count=${2:-3}
sections=("${@:3}")
((${#sections[@]} > 0)) || sections=(search scaling)
# The shards get all but four CPUs, one for each host.
host_count=$(($(nproc) - 4))

run_case() {
  printf '%-24s' "$1"
  "$bench" "${@:2}" --seed "$seed" | sed 's/^[a-z]* *//; s/ wakes[^|]*//g; s/ Gbps=[0-9.]*//'
}

for section in "${sections[@]}"; do
  for ((seed = 21; seed < 21 + repeat_count; ++seed)); do
    case $section in
      search)
        for buffer_bytes in 131072 524288; do
          run_case "search, $((buffer_bytes / 1024)) KiB" embedded --aggregator-cpus 4 --hosts 48 \
            --bytes 0 --shards 0 --rate 2000 --link-mbps 40000 --port-buffer "$buffer_bytes" \
            --duration-s 3
        done
        ;;
      scaling)
        for reply_bytes in 5000 20000; do
          options=(--hosts "$host_count" --bytes "$reply_bytes" --depth 12)
          run_case "$reply_bytes B, minimal" minimal --aggregator-cpus 1 --hosts "$host_count" \
            --bytes "$reply_bytes"
          for cpu_count in 1 3; do
            run_case "$reply_bytes B, $cpu_count CPUs" embedded --aggregator-cpus "$cpu_count" \
              "${options[@]}"
          done
        done
        ;;
      *)
        echo "SECTION must be search or scaling, not $section" >&2
        exit 2
        ;;
    esac
  done | sort --stable --key=1.1,1.24 --field-separator=$'\t'
done
