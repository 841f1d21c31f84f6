# Entry points for Debian 12. Each target installs the packages that it lacks, with sudo if the user
# is not root. For other systems, see docs/installation.md.

# One job for each core, and for each GiB of memory.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/^MemTotal/ { n = int($$2 / 1048576); \
  print n < 1 ? 1 : n < cores ? n : cores }' /proc/meminfo)
PYTHON ?= /usr/bin/python3
DASK_PYTHON ?= build-dask/bin/python
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
FUZZ_SECONDS ?= 20
# ON compiles and lints several sources as one unit, which nearly halves a clean run and lengthens
# an incremental one. Set OFF when you edit sources. See journal/first-build.md.
UNITY ?= ON
# ON makes `make build` compile twice, with a training run in between, after each change of the
# sources. The programs then take a tenth less CPU time. See journal/profile-guided-build.md.
PROFILE ?= ON
# Each host is a daemon process: 8 for each core, up to 64.
DEMO_HOSTS ?= $(shell cores=$$(nproc); echo $$((cores > 8 ? 64 : cores * 8)))

HALF_JOBS = $$((($(JOBS) + 1) / 2))
INSTALL_PACKAGES := packaging/install-packages.sh
CTEST := ctest --output-on-failure --no-tests=error -j $(JOBS) $(CTEST_FLAGS) --test-dir
ALL_OPTIONS := -DCOFLOW_BUILD_TESTS=ON -DCOFLOW_BUILD_PYTHON=ON -DCOFLOW_BUILD_GRPC=ON \
  -DCOFLOW_BUILD_JAVA=ON -DPython_EXECUTABLE=$(PYTHON)
SANITIZER_OPTIONS := -DCMAKE_BUILD_TYPE=Sanitize -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++
# The Go programs link with the library in build, and have no dependency to download.
GO_ENVIRONMENT := GOPROXY=off GOFLAGS=-buildvcs=false CGO_CFLAGS='-O2 -g -I$(CURDIR)/include' \
  CGO_LDFLAGS='-L$(CURDIR)/build/lib -Wl,-rpath,$(CURDIR)/build/lib'
# Debian installs gRPC for GOPATH mode.
GO_GRPC_ENVIRONMENT := GO111MODULE=off GOPATH=/usr/share/gocode GOFLAGS=-buildvcs=false CGO_ENABLED=0

# $(call configure,DIRECTORY,OPTIONS). A directory that is already configured keeps its generator.
configure = CMAKE_GENERATOR=Ninja cmake -S . -B $(1) --log-level=WARNING \
  -DCMAKE_UNITY_BUILD=$(UNITY) $(2) $(CMAKE_FLAGS)
# $(call list_files,PATTERNS)
list_files = git ls-files --cached --others --exclude-standard -- $(1)
CPP_FILES = $(shell $(call list_files,'*.cc' '*.c' '*.h'))
JAVA_FILES = $(shell $(call list_files,'*.java'))
PYTHON_FILES = $(shell $(call list_files,'*.py' '*.pyi'))
SHELL_FILES = $(shell $(call list_files,'*.sh' .ci/run))

.NOTPARALLEL:
.PHONY: build demo build-tests test test-dask lint format sanitize-address sanitize-thread fuzz \
  build-sanitize-address build-sanitize-thread build-fuzz deb check-install check-alerts clean \
  build-releases test-known-issues install-dask test-go lint-go build-go-benchmarks java test-java \
  lint-java check-includes

build:
	@$(INSTALL_PACKAGES) build
	$(call configure,build,-DCOFLOW_BUILD_TESTS=OFF -DCOFLOW_PROFILE=OFF)
	$(if $(filter ON,$(PROFILE)),packaging/profile/train.sh build $(JOBS))
	cmake --build build -j $(JOBS) --target coflow coflowd coflow_shared

demo: build
	build/bin/coflow bench --workload fanin --hosts $(DEMO_HOSTS)

build-tests:
	@$(INSTALL_PACKAGES) build test python grpc grpc-test java java-test
	$(call configure,build,$(ALL_OPTIONS))
	cmake --build build -j $(JOBS)

test: build-tests
	$(CTEST) build

# DASK_PYTHON needs the packages below, and the minor version of PYTHON. Debian's Dask is too old, so
# the default is an environment that micromamba creates. A test has about two busy processes.
test-dask: build-tests $(DASK_PYTHON)
	PYTHONPATH=$(CURDIR)/build/python COFLOW_BUILD_DIRECTORY=$(CURDIR)/build \
	  $(DASK_PYTHON) -B -m pytest -q --numprocesses $(HALF_JOBS) --dist worksteal tests/python/test_dask*.py

# cgocheck=2 checks every write of a pointer against the rules of cgo.
test-go: build-tests
	@$(INSTALL_PACKAGES) go
	cd go && $(GO_ENVIRONMENT) GODEBUG=cgocheck=2 go test -race -count 1 ./...

lint-go: build-tests
	@$(INSTALL_PACKAGES) go go-grpc
	! gofmt -d $(shell $(call list_files,'*.go')) | grep .
	cd go && export $(GO_ENVIRONMENT) && go vet ./... && go-staticcheck ./...
	cd lab/benchmarks/bindings/go && export $(GO_ENVIRONMENT) && go vet . && go-staticcheck .
	cd lab/benchmarks/bindings/go && $(GO_GRPC_ENVIRONMENT) go vet -tags grpc .

build-go-benchmarks: build-tests
	@$(INSTALL_PACKAGES) go go-grpc
	cd lab/benchmarks/bindings/go && $(GO_ENVIRONMENT) go build -o $(CURDIR)/build/bin/go_binding_bench
	cd lab/benchmarks/bindings/go && $(GO_GRPC_ENVIRONMENT) go build -tags grpc -o $(CURDIR)/build/bin/go_grpc_bench

java: build
	@$(INSTALL_PACKAGES) java
	$(call configure,build,-DCOFLOW_BUILD_JAVA=ON)
	cmake --build build -j $(JOBS) --target coflow_java

# `make test` includes these tests.
test-java: build-tests
	$(CTEST) build/tests/java

# The build itself fails on javac's warnings, and `make lint` covers the C++ sources.
lint-java:
	@$(INSTALL_PACKAGES) lint java-test
	@clang-format --dry-run --Werror $(JAVA_FILES)
	@checkstyle -c java/checkstyle.xml $(JAVA_FILES)

# For the scripts that test upgrades. Without the Git history, those report that they cannot run.
build-releases:
	! git cat-file -e deefd90 || $(MAKE) build-release-0.3.0/build/bin/coflowd COMMIT=deefd90
	! git cat-file -e d1e3741 || $(MAKE) build-release-0.5.0/build/bin/coflowd COMMIT=d1e3741
	! git cat-file -e 838f1ca7 || $(MAKE) build-release-0.6.0/build/bin/coflowd COMMIT=838f1ca7
	! git cat-file -e 4b786b3e || $(MAKE) build-release-0.7.0/build/bin/coflowd COMMIT=4b786b3e

build-release-%/build/bin/coflowd:
	git archive --prefix=build-release-$*/ $(COMMIT) | tar -x
	@$(INSTALL_PACKAGES) python
	$(MAKE) -C build-release-$* build CMAKE_FLAGS='-DCOFLOW_BUILD_PYTHON=ON -DPython_EXECUTABLE=$(PYTHON)'
	cmake --build build-release-$*/build -j $(JOBS) --target coflow_python

# Needs root. The scripts that test upgrades also need `make build-releases`.
test-known-issues: build-tests $(DASK_PYTHON)
	@$(INSTALL_PACKAGES) reproductions
	tests/reproductions/run_all.py --known-issues --jobs $(HALF_JOBS) --timeout 330

install-dask: $(DASK_PYTHON)

build-dask/bin/python:
	micromamba create -y -q -p $(CURDIR)/build-dask -c conda-forge python=3.11 dask-core=2026.8 \
	  distributed=2026.8 pandas pyarrow pytest pytest-xdist dask-geopandas pyproj

# clang-tidy needs the compilation database and the generated protobuf headers. It does not know
# GCC's options for profiles.
lint: ALL_OPTIONS += -DCOFLOW_PROFILE=OFF
lint: build-tests
	@$(INSTALL_PACKAGES) lint
	@clang-format --dry-run --Werror $(CPP_FILES)
	$(PYTHON) -m black --check --quiet --diff $(PYTHON_FILES)
	$(PYTHON) -m flake8 $(PYTHON_FILES)
	$(PYTHON) -m mypy python/coflow
	@# The linker silently merges the inline members of two types that have the same name.
	! git grep -hoP '^(class|struct) \K\w+(?=( final)?( : .*)? \{)' -- \
	  $$(git grep -l '^namespace coflow {' -- '*.h') | \
	  sort | uniq -d | sed 's/^/error: two headers define the type /' | grep .
	shellcheck --external-sources $(SHELL_FILES)
	@# fmt is analysed as a compiled library, whose internal throws are not findings of this code.
	run-clang-tidy -p build -j $(JOBS) -quiet -extra-arg=-fno-caret-diagnostics \
	  -extra-arg=-UFMT_HEADER_ONLY '(?<!\.pb\.cc)$$'

format:
	@$(INSTALL_PACKAGES) lint
	@clang-format -i $(CPP_FILES) $(JAVA_FILES)
	@$(PYTHON) -m black --quiet $(PYTHON_FILES)

build-sanitize-address: SANITIZER := address,undefined
build-sanitize-thread: SANITIZER := thread
build-sanitize-address build-sanitize-thread:
	@$(INSTALL_PACKAGES) build test sanitize
	$(call configure,$@,$(SANITIZER_OPTIONS) -DCOFLOW_SANITIZER=$(SANITIZER))
	cmake --build $@ -j $(JOBS)

sanitize-address sanitize-thread: %: build-%
	$(CTEST) $<

build-fuzz:
	@$(INSTALL_PACKAGES) build test sanitize
	$(call configure,build-fuzz,$(SANITIZER_OPTIONS) -DCOFLOW_SANITIZER=address$(COMMA)undefined \
	  -DCOFLOW_BUILD_FUZZERS=ON -DCOFLOW_FUZZ_SECONDS=$(FUZZ_SECONDS))
	cmake --build build-fuzz -j $(JOBS) --target fuzzers

fuzz: build-fuzz
	$(CTEST) build-fuzz/tests/fuzz

deb:
	@$(INSTALL_PACKAGES) build python grpc java deb
	JOBS=$(JOBS) packaging/build-deb.sh

# A unity build does not show that each source includes what it uses.
check-includes: UNITY := OFF
check-includes:
	@$(INSTALL_PACKAGES) build python grpc java
	$(call configure,build-includes,$(ALL_OPTIONS) -DCOFLOW_BUILD_TESTS=OFF -DCMAKE_BUILD_TYPE=None \
	  -DCMAKE_CXX_FLAGS=-DNDEBUG)
	cmake --build build-includes -j $(JOBS) \
	  --target coflow coflowd coflow-grpc coflow_shared coflow_java coflow_python

check-install: deb
	@$(INSTALL_PACKAGES) grpc-test go
	JOBS=$(JOBS) PYTHON=$(PYTHON) packaging/check-install.sh

check-alerts: build-promtool/usr/bin/promtool build-tests
	$< check rules --lint-fatal packaging/prometheus/alerts.yml
	$< test rules packaging/prometheus/alerts_test.yml
	PATH="$(CURDIR)/$(<D):$$PATH" $(CTEST) build -R 'Python.test_(monitoring|dashboard)'

# The package also has the server. It is unpacked, because installing it would start a system service.
build-promtool/usr/bin/promtool:
	mkdir -p build-promtool
	cd build-promtool && apt-get download prometheus && dpkg-deb -x prometheus_*.deb .

clean:
	rm -rf build build-dask build-deb build-fuzz build-includes build-promtool build-release-* \
	  build-sanitize-* build-wheel dist

COMMA := ,
