# The start of a `coflow` command

## Problem

A 100-byte coflow took 24 ms through the CLI, in three processes, and 1.4 ms through C++.
`coflow --version` alone took 7.8 ms, where `true` took 1.4 ms.

The guesses were static initializers and the CLI11 tree. `perf` put 55% of the samples in the kernel,
mostly `mmap` and page faults, 28% in the dynamic loader and 6% in the program. It loaded 22 shared
libraries, 14 of them Abseil's.

## Options

`coflow status` with no daemon, on a busy machine; `hyperfine`, 300 runs of each binary in turn. The
machine's speed varied between series, so compare within a column.

| Binary | Median, series 1 | Series 2 | Series 3 |
|---|---|---|---|
| `true` | 1.4 ms | 1.7 ms | 1.1 ms |
| Before | 7.4 ms | 8.8 ms | 7.6 ms |
| Static Abseil, libsodium and libcsv | 6.0 ms | | |
| Also static libstdc++, fmt and toml++ | 3.6 ms | 3.8 ms | |
| The same, not position-independent | 3.2 ms | | |
| Static C++ libraries, shared C libraries, and only the named command's options | | 3.7 ms | 2.7 ms |
| The same with mimalloc, for the simulator (chosen) | | | 2.9 ms |

- libstdc++ goes only once fmt and toml++ do, and Debian has no static build of either. fmt's
  header-only mode raised the compile time of two sources from 5.2 and 5.3 s to 6.8 and 10.3 s, so
  `embedded_libraries.cc` compiles both once.
- libsodium stays shared, so that its security updates apply without a rebuild. Those of the static
  libraries need one.
- Giving up address randomization is not worth 0.4 ms.
- The lazy declaration of options was not measured by itself.

## Result

One coflow of one flow through `open`, `send` and `recv`, between two daemons on one machine with a
load average above 40. Both binaries alternated; each figure is the median of 30 coflows.

| Flow | Files | Before | After |
|---|---|---|---|
| 100 B | On disk | 45, 46 and 46 ms | 33, 34 and 35 ms |
| 1 MB | On disk | 51, 51 and 51 ms | 39, 41 and 42 ms |
| 100 B | In memory | 28, 23 and 19 ms | 15, 14 and 12 ms |
| 1 MB | In memory | 24, 25 and 24 ms | 17, 18 and 17 ms |

Two process starts are in sequence, and `recv` syncs its file and its directory before it releases, so
the CLI stays several times slower than a connected client.
