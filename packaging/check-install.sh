#!/bin/bash
# Installs dist/*.deb, runs a gather and a stored coflow through every interface from outside the
# checkout, and removes the packages again. It also installs the Python package with pip, from the
# last commit.
set -euo pipefail

source_directory=$(realpath "$(dirname "$0")/..")
python=${PYTHON:-/usr/bin/python3}
packages=(coflow coflow-grpc libcoflow0 libcoflow-dev libcoflow-java python3-coflow)
as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
apt_get=("${as_root[@]}" apt-get -qq -y -o DPkg::Lock::Timeout=300)
unset PYTHONPATH LD_LIBRARY_PATH COFLOW_SOCKET
export PATH=/usr/bin:/bin:/usr/sbin:/sbin

for package in "${packages[@]}"; do
  if dpkg-query --status "$package" &>/dev/null; then
    echo "error: $package is installed, and this check would remove it" >&2
    exit 1
  fi
done

work_directory=$(mktemp -d)
export COFLOW_CLUSTER_DIRECTORY=$work_directory/cluster
bridge_process_ids=()
remove_installation() {
  ((${#bridge_process_ids[@]} == 0)) || kill "${bridge_process_ids[@]}" || true
  [[ ! -d $COFLOW_CLUSTER_DIRECTORY ]] || coflow cluster down || true
  rm -rf "$work_directory"
  "${as_root[@]}" dpkg --purge "${packages[@]}" >/dev/null
}
trap remove_installation EXIT
cd "$work_directory"

echo "--- Debian packages"
# A build continues without a profile if its training fails.
grep -x COFLOW_PROFILE:STRING=USE "$source_directory"/build-deb/coflow/obj-*/CMakeCache.txt
# The project has no licence file yet.
lintian --allow-root --fail-on error,warning --suppress-tags no-copyright-file \
  "$source_directory"/dist/*.deb
"${apt_get[@]}" install --no-install-recommends "$source_directory"/dist/*.deb >/dev/null
getent passwd coflow
systemd-analyze verify --man=false /lib/systemd/system/coflowd.service
# The threshold is an exposure of 2.0 on systemd's scale of 0 to 10.
systemd-analyze security --offline=true --threshold=20 /lib/systemd/system/coflowd.service | tail -1
dpkg-deb --fsys-tarfile "$source_directory"/dist/coflow_*.deb |
  tar --list ./usr/share/man/man1/coflow.1.gz ./usr/share/man/man8/coflowd.8.gz
dpkg-deb --control "$source_directory"/dist/coflow_*.deb control
if grep -w restart control/postinst || grep -sw stop control/preinst; then
  echo "error: an upgrade of the package coflow must leave coflowd running" >&2
  exit 1
fi

coflow cluster up --hosts 3 --json >cluster.json
mapfile -t sockets < <("$python" -c 'import json
for host in json.load(open("cluster.json"))["hosts"]: print(host["socket"])')

echo "--- CLI"
head -c 3000000 /dev/urandom >large
echo small >small
spec=$(coflow open --socket "${sockets[0]}" --flows 2 --timeout 2m)
coflow send --socket "${sockets[1]}" "$spec" 0 large &
send_process_id=$!
coflow send --socket "${sockets[2]}" "$spec" 1 <small
wait "$send_process_id"
coflow recv --socket "${sockets[0]}" "$spec" --output received
cmp large received/flow-0
cmp small received/flow-1
coflow serve --socket "${sockets[1]}" echo &
serve_process_id=$!
# The first attempts can precede the registration of the service.
for _ in {1..100}; do
  coflow gather --socket "${sockets[0]}" echo host1 --request hello --timeout 30s >replies && break
  sleep 0.1
done
kill "$serve_process_id"
grep '"hello"' replies

echo "--- coflow-grpc"
for package in coflow libcoflow0 python3-coflow; do
  if dpkg-query --show --showformat '${Depends}' "$package" | grep -E 'grpc|protobuf'; then
    echo "error: $package must not depend on gRPC" >&2
    exit 1
  fi
done
systemd-analyze verify --man=false coflow-grpc@coflow.service
systemd-analyze security --offline=true --threshold=20 /lib/systemd/system/coflow-grpc@.service |
  tail -1
dpkg-deb --fsys-tarfile "$source_directory"/dist/coflow-grpc_*.deb |
  tar --list ./usr/share/man/man8/coflow-grpc.8.gz
protoc -I /usr/share/coflow --python_out=. --grpc_out=. \
  --plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin coflow_gather.proto
cp "$source_directory"/packaging/consumer/grpc_gather.py .
printf 'service = "upper"\nbackend = "unix:%s"\nconcurrency = 2\n' "$PWD/backend.sock" >bridge.toml
coflow-grpc --socket "${sockets[1]}" --config bridge.toml &
bridge_process_ids+=($!)
coflow-grpc --socket "${sockets[0]}" --listen gather.sock &
bridge_process_ids+=($!)
/usr/bin/python3 grpc_gather.py "unix:$PWD/backend.sock" "unix:$PWD/gather.sock" | grep -x HELLO
kill "${bridge_process_ids[@]}"
for process_id in "${bridge_process_ids[@]}"; do wait "$process_id"; done
bridge_process_ids=()

echo "--- find_package"
mkdir consumer
cp "$source_directory"/{packaging/consumer/CMakeLists.txt,examples/fan_out.cc} consumer/
cmake -S consumer -B consumer/build -G Ninja >/dev/null
cmake --build consumer/build >/dev/null
consumer/build/fan_out "${sockets[@]}" | grep -x '2 of 2 shards replied'

echo "--- pkg-config"
cp "$source_directory"/tests/capi/{capi_test.c,expect.h} .
read -ra flags < <(pkg-config --cflags --libs coflow)
cc -std=c99 capi_test.c "${flags[@]}" -o capi_test
./capi_test "${sockets[0]}" "${sockets[1]}"

echo "--- Java"
"$source_directory"/tests/java/print_example.sh >Hello.java
COFLOW_SOCKET=${sockets[0]} java -cp /usr/share/java/coflow.jar Hello.java | grep -x 'shard 41 found red fox'

echo "--- Go, as a user other than root"
mkdir go-consumer
cp "$source_directory"/packaging/consumer/gather.go go-consumer/
coflow key generate go-consumer/cluster.key >/dev/null
as_user=(env --chdir go-consumer "HOME=$PWD/go-consumer" GOPROXY=off)
if ((EUID == 0)); then
  chmod o+x .
  chown -R nobody go-consumer
  as_user=(runuser -u nobody -- "${as_user[@]}")
fi
"${as_user[@]}" go mod init consumer
"${as_user[@]}" go mod edit -require coflow@v0.0.0 -replace coflow=/usr/share/coflow/go
"${as_user[@]}" go run . cluster.key | grep -x 'QUERY QUERY'

# Usage: check_python INTERPRETER EXPECTED_PREFIX
check_python() {
  "$1" -c 'import coflow; print(coflow.__file__)' | grep "^$2"
  "$1" gather.py "${sockets[@]}" | grep -x '2 of 2 shards replied'
  "$1" distributed_sort.py large sorted "${sockets[@]}"
  LC_ALL=C sort large | cmp - sorted
  rm sorted
}
cp "$source_directory"/{examples/distributed_sort.py,packaging/consumer/gather.py} .

echo "--- The removal of coflow-grpc stops its units"
dpkg-query --control-show coflow-grpc prerm | grep -F "stop 'coflow-grpc@*.service'"

echo "--- python3-coflow"
check_python /usr/bin/python3 /usr/lib/python3/

echo "--- pip, from a git URL"
"$python" -m venv --system-site-packages venv
CMAKE_BUILD_PARALLEL_LEVEL=${JOBS:-$(nproc)} venv/bin/python -m pip install --quiet --no-index \
  --no-build-isolation --ignore-installed "git+file://$source_directory"
check_python venv/bin/python "$work_directory/venv/"

echo "The installed packages passed."
