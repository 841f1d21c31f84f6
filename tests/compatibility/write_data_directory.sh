#!/bin/bash
# Writes the archive that data_directory_test.cc opens: host 0's data directory, with log records of
# every type and a blob, and the coflows' specs. Run it once for each release, with that release's
# coflow and coflowd in PATH. Never replace the archive of an earlier release.
# Usage: write_data_directory.sh ARCHIVE.tar.xz
set -euo pipefail

archive=$(realpath "$1")
cd "$(mktemp -d)"
export COFLOW_CLUSTER_DIRECTORY=$PWD/cluster
coflow cluster up --hosts 3 --link-mbps 10
trap 'coflow cluster down --remove; rm -r "$PWD"' EXIT
mkdir specs

# Usage: run_on_host HOST ARGUMENT...
run_on_host() { COFLOW_SOCKET=cluster/host$1.sock coflow "${@:2}"; }
# Usage: open_coflow NAME LEAD ARGUMENT...
open_coflow() {
  local timeout=${TIMEOUT:-24h}
  run_on_host "$2" open --timeout "$timeout" "${@:3}" | tee "specs/$1"
}
# Usage: send_flow SENDER SPEC FLOW_ID SIZE RECEIVER
send_flow() { head -c "$4" <(yes "flow $3") | run_on_host "$1" send "$2" "$3" --to "$5"; }

# An empty flow, a logged one, a blob, and one that is released.
spec=$(open_coflow complete 0 --flows 4)
send_flow 1 "$spec" 0 0 0 &
send_flow 1 "$spec" 1 70000 0 &
send_flow 2 "$spec" 2 1100000 0 &
send_flow 2 "$spec" 3 100 0
wait
run_on_host 0 release "$spec" --only 3

spec=$(open_coflow released 0 --flows 1)
send_flow 1 "$spec" 0 100 0
run_on_host 0 release "$spec"

spec=$(open_coflow cancelled 0 --flows 1)
run_on_host 0 cancel "$spec"

# The small flows of a short coflow share a batch record.
spec=$(TIMEOUT=1s open_coflow short 0 --flows 3)
for flow_id in 0 1 2; do send_flow $((flow_id % 2 + 1)) "$spec" $flow_id $((300 + flow_id)) 0 & done
wait

# Host 0 is the sender and a witness.
spec=$(open_coflow sent 1 --flows 1)
send_flow 0 "$spec" 0 5000 1

# Host 0 removes an unfinished attempt whose sender has restarted, and stores the next attempt.
spec=$(open_coflow retried 1 --flow 0-1:0)
send_flow 1 "$spec" 0 100 0 &
head -c 1000000 /dev/zero | timeout 0.4 coflow send --socket cluster/host2.sock "$spec" 1 --to 0 || true
coflow cluster fault kill 2 --duration 100ms
send_flow 2 "$spec" 1 200 0
wait

# Host 0 is the lead, and takes over the flow of receiver 2.
spec=$(open_coflow moved 0 --flow 0:1 --flow 1:2)
run_on_host 0 move "$spec" 2 0
send_flow 2 "$spec" 0 400 1 &
send_flow 1 "$spec" 1 500 0
wait

# A shuffle in progress: host 0 has stored one of its two flows.
spec=$(open_coflow running 0 --flow 0-1:0 --flow 2:1)
head -c 90000 <(yes "flow 0") | timeout 2 coflow send --socket cluster/host1.sock "$spec" 0 --to 0 || true

coflow cluster down
mv cluster/host0/data data
tar --create --xz --owner 0 --group 0 --file "$archive" data specs
