#!/bin/bash
# Installs the Java library in a new prefix, and runs the first program of docs/java.md there, in
# an empty directory and without root.
# Usage: check_install.sh BUILD_DIRECTORY
set -euo pipefail

directory=$(mktemp -d)
prefix=$directory/prefix
as_user=(env --chdir="$directory" "COFLOW_CLUSTER_DIRECTORY=$directory/cluster")
((EUID != 0)) || as_user+=(setpriv --reuid=65534 --regid=65534 --clear-groups)
trap '"${as_user[@]}" "$prefix/bin/coflow" cluster down; rm -rf "$directory"' EXIT

cmake --install "$1" --prefix "$prefix" >/dev/null
"$(dirname "$0")/print_example.sh" >"$directory/Hello.java"
((EUID != 0)) || chown -R 65534:65534 "$directory"

"${as_user[@]}" "$prefix/bin/coflow" cluster up --hosts 2
output=$("${as_user[@]}" env "COFLOW_SOCKET=$directory/cluster/host0.sock" java -Xcheck:jni \
  -cp "$prefix/share/java/coflow.jar" -Djava.library.path="$(echo "$prefix"/lib*/jni)" Hello.java)
diff <(sort <<<"$output") <(printf 'shard %s found red fox\n' 40 41)
