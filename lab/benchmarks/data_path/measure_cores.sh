#!/bin/bash
# Measures how one aggregator uses several cores; see README.md.
set -euo pipefail

usage="usage: measure_cores.sh BUILD_DIRECTORY [REPEAT_COUNT [search|scaling|callbacks]...]"
bench=${1:?$usage}/bin/data_path_bench
repeat_count=${2:-3}
sections=("${@:3}")
((${#sections[@]} > 0)) || sections=(search scaling callbacks)
# Each shard host has a CPU of its own.
host_count=$(($(nproc) - 4))
if ((host_count < 1)); then
  echo "measure_cores.sh needs more than 4 CPUs, and has $(nproc)" >&2
  exit 2
fi
search_options=(--bytes 0 --shards 0 --link-mbps 40000 --port-buffer 131072)

# Arguments: a label, the system, the aggregator's CPUs, and further options.
run_case() {
  printf '%-32s' "$1"
  "$bench" "$2" --aggregator-cpus "$3" --hosts "$host_count" --seed "$seed" "${@:4}" |
    sed 's/^[a-z]* *//; s/ wakes[^ ]*//g; s/ Gbps=[0-9.]*//'
}

run_section() {
  case $1 in
    search)
      for rate in 1000 1500 2000; do
        run_case "search, $rate/s, 4 CPUs" embedded 4 "${search_options[@]}" --rate "$rate" --duration-s 3
      done
      ;;
    scaling)
      for size in 5000 20000; do
        run_case "$size B, 1 CPU, minimal" minimal 1 --bytes "$size"
        run_case "$size B, 1 CPU" embedded 1 --bytes "$size" --depth 12
        run_case "$size B, 3 CPUs" embedded 3 --bytes "$size" --depth 12
        run_case "$size B, 3 CPUs, 3 nodes" embedded 3 --bytes "$size" --aggregators 3
      done
      ;;
    callbacks)
      for cpu_count in 3 4; do
        run_case "callbacks of 2 us, $cpu_count CPUs" embedded "$cpu_count" --bytes 2000 --depth 12 \
          --callback-us 2
      done
      ;;
    *)
      echo "$usage" >&2
      exit 2
      ;;
  esac
}

for section in "${sections[@]}"; do
  for ((seed = 21; seed < 21 + repeat_count; ++seed)); do
    run_section "$section"
  done | sort --stable --key=1.1,1.32 --field-separator=$'\t'
done
