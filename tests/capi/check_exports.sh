#!/bin/bash
# Checks that libcoflow exports exactly the functions that include/coflow declares.
# Usage: check_exports.sh LIBRARY INCLUDE_DIRECTORY
set -euo pipefail
export LC_ALL=C

# The unqualified name of each exported function.
exported=$(nm --dynamic --defined-only --demangle --format=just-symbols --without-symbol-versions \
  "$1" | grep -v '^COFLOW_' | sed -E 's/[[(].*//; s/^coflow::(\w+::)?//' | sort -u)
# The name in each declaration that has no body in its header.
declared=$(sed -E 's|//.*||; s/ return [^;]*;//' "$2"/*.h | tr '\n' ' ' |
  grep -oP '(?<=[ *])(~?[A-Z][a-z]\w+|coflow_\w+)(?=\(([^;{}]|\{\})*\)( const)?;)' |
  grep -vxE 'Client|FlowSource|Request' | sort -u)

diff --label declared --label exported -u <(echo "$declared") <(echo "$exported")
echo "$(wc -l <<<"$exported") functions are exported"
