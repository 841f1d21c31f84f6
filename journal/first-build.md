# A new user's first build

## Method

A minimal Debian 12 root from `debootstrap`, with only `git`, `make`, `sudo` and CA certificates; an
ordinary user; a fresh clone; `taskset` to two CPUs of a machine that was busy with other work. Each
figure is from one run.

| Step | File by file | Unity builds (chosen) |
|---|---|---|
| Install the packages | 51 s | 19 s |
| Build for `make demo` | 453 s (895 s of CPU) | 224 s (372 s of CPU) |
| Run the demo | 7 s | 7 s |
| `make test` afterwards | 335 s | 315 s, with one failed test of 520 |

The packages' time depends on the mirror. Two other unity builds took 239 and 278 s.

The failed test was `OverloadTest`, a simulation with 120 µs of CPU time for each datagram, in which
priorities were split for 205 ms. It passed at bb5918b, a few commits later; the cause was not found.

## Findings

- The 30 sources of `src/cli` took 341 s, about 11 s each, since each compiles CLI11 and nlohmann-json.
- A lower optimization level was the first guess, and gains little. A unit of 12 commands took 33 s at
  `-O2`, 33 s at `-Os`, 30 s at `-O1` and 26 s at `-O0`. Parsing and instantiation dominate, and unity
  builds share those.
- With fat LTO objects, `make test` failed to link `daemon_test`. GNU ld reported multiple definitions
  from a library that CMake had listed twice. Builds with mold had passed.

## The unit under systemd

The package was installed in such a root and booted with `systemd-nspawn`. With the system call filter
active, these worked: the steps of "The first cluster" except `sysctl`, `doctor`, 50 MB each way as an
ordinary user, `reload`, `restart` and SIGKILL with an unreleased flow, and the metrics endpoint.

A first attempt had no `/etc/hosts`, so the daemon could not resolve its own address and exited. By
default systemd gives up after five such starts, so the unit now sets `StartLimitIntervalSec=0`.

## Repeated for 0.2.0

At 3e83ec9, in a new root on two CPUs: 29 s for the packages, 248 s for the build, 7 s for the demo
(92.3% on time), and 336 s for `make test`, in which none of 522 tests failed and one that needs root was skipped.

## Repeated for 0.5.0

A fresh clone of 43e4e3a with the packages already installed, on two CPUs that other builds also used: `make demo` took 12 minutes
(23 of CPU time) and `make test` 20 more, of which its 1,157 tests took 6. None failed. Every command of the README and of
`examples/README.md` then ran as written.

## The time of CI

`.ci/run` had grown to 30 minutes on 32 CPUs. The builds and tests above suggest about 10 minutes of work for each CPU, so the rest
must be serial: links with LTO, the Dask tests, the longest tests under the sanitizers, and the packaging. The script now runs four
sequences of builds at once, and then two of tests. Running all steps at once was rejected, because a test under TSan has timed out on a
loaded machine. The Debian packages were still compiled file by file, since that was the only check that each source includes what it uses; [`make check-includes` now is](profile-guided-build.md).

That schedule still ran 32 tests beside the Dask tests, and one sequence took 780 s while the other ran its Dask tests one by one in 615 s. A run failed when a test of 40 simulated
seeds, which took 298 s under TSan here, passed its timeout of 300 s. Those tests now have five seeds each, and the timeout under the sanitizers is 900 s, seven times the
longest test. The tests took 5,400 s in total under TSan, 4,000 s under ASan and 1,200 s without either, so three sequences divide the cores among them, and the Dask tests run in parallel after
the last. A new build directory has no measured times, so the simulations and the Python tests are marked to start first. The listing of a binary's tests had CMake's timeout of 5 s, and now has that of a test.
