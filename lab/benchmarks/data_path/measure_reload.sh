#!/bin/bash
# A hook of `data_path_bench lead-daemon`. It adds a host to the cluster file and reloads the
# aggregator's daemon, 9 times. For each reload it prints the upper bound of the histogram bucket
# with the event loop's longest iteration, in milliseconds.
set -euo pipefail

coflow=${1:?usage: measure_reload.sh COFLOW_PROGRAM}
export COFLOW_SOCKET=$DIRECTORY/0.sock

# Prints the bound and the cumulative count of each bucket.
read_buckets() {
  "$coflow" metrics | sed -n 's/^coflow_event_loop_iteration_seconds_bucket.*le="\(.*\)"} /\1 /p'
}

printf 'reload_ms='
for host in {3001..3009}; do
  printf '[[hosts]]\nid = %d\nname = "added%d"\naddress = "127.0.0.1:%d"\n' "$host" "$host" "$host" \
    >>"$DIRECTORY/cluster.toml"
  initial_buckets=$(read_buckets)
  "$coflow" reload >/dev/null
  sleep 0.1
  paste <(echo "$initial_buckets") <(read_buckets) |
    awk '$4 - $2 > count { count = $4 - $2; bound = $1 } END { printf "%g ", 1000 * bound }'
done
echo
