#!/bin/bash
# Installs the missing packages of the given groups of debian-packages.txt.
# Usage: install-packages.sh [--list] GROUP...
set -euo pipefail

package_list=$(dirname "$0")/debian-packages.txt
architecture=$(dpkg --print-architecture 2>/dev/null || uname -m | sed s/x86_64/amd64/)

is_listing=false
if [[ ${1:-} == --list ]]; then
  is_listing=true
  shift
fi

packages=()
for group in "$@"; do
  mapfile -t members < <(awk -v group="$group" -v architecture="$architecture" \
    '$1 == group || $1 == group "@" architecture { for (i = 2; i <= NF; i++) print $i }' "$package_list")
  if ((${#members[@]} == 0)); then
    echo "error: group must be listed in $package_list, got '$group'" >&2
    exit 2
  fi
  packages+=("${members[@]}")
done

if $is_listing; then
  printf '%s\n' "${packages[@]}"
  exit 0
fi
if ! command -v apt-get >/dev/null; then
  echo "This system has no apt-get. Install the equivalents of: ${packages[*]}" >&2
  exit 0
fi

missing=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing+=("$package")
  fi
done
((${#missing[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "error: sudo is not installed. Run as root: apt-get install ${missing[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
echo "Installing: ${missing[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install -y --no-install-recommends "${missing[@]}"
