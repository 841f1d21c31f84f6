#!/bin/bash
# Builds the Debian packages of the working tree into dist/.
set -euo pipefail
cd "$(dirname "$0")/.."

source_directory=build-deb/coflow
rm -rf build-deb
mkdir -p "$source_directory" dist
git ls-files -z --cached --others --exclude-standard |
  tar --create --null --files-from=- --ignore-failed-read | tar --extract -C "$source_directory"
cp -r packaging/debian "$source_directory/debian"

# g++ and make are part of build-essential, which Build-Depends must not repeat.
build_depends=$(packaging/install-packages.sh --list build python grpc java | grep -vxE 'g\+\+|make' |
  paste -sd ,)
sed "s/@BUILD_DEPENDS@/scdoc,$build_depends/" packaging/debian/control.in \
  >"$source_directory/debian/control"

(cd "$source_directory" && DEB_BUILD_OPTIONS="terse noautodbgsym ${DEB_BUILD_OPTIONS:-}" \
  dpkg-buildpackage --build=binary --no-sign --jobs="${JOBS:-auto}")
rm -f dist/*.deb
mv build-deb/*.deb dist/
ls dist/*.deb
