# Sanitizers and the cost of CI

All figures are from processes on one 32-core machine under other load, one run each.

## Findings of the first complete run

| Finding | Found by | Cause | Fix |
|---|---|---|---|
| `coflow sim` crashed on exit | The TSan build, as a SEGV | The simulator and the benchmark each had a class `FaultInjector`. The linker kept one inline destructor for both | Distinct names. A search found three more such pairs: `EventHandler`, `DatagramReceiver` and `LeadRecord`. `make lint` now rejects them |
| `daemon_test` did not link | The unity build | Two functions `RaiseDescriptorLimit` with different return types. Static libraries had hidden the conflict | One definition, in `src/base` |
| `LoadClusterConfig` crashed in `malloc_trim`, in one of two runs | The TSan build, as a SEGV | Inferred from the stack: with `malloc` replaced, two threads raced to initialize glibc's allocator | A mutex around the call |
| P2 violation in `PowerLossTest`, seed 10 (simulator): `pending` after `admitted` | Both Clang builds; GCC's passed | A rebooted watcher accepted a delayed Verdict that answered its previous boot's Report, and derived its deadline from the old clock | An echoed time counts only within the range of the view's own questions |

The first bug passed in the release and ASan builds, so a passing test says little about such a
pair. In 452 tests, ASan and UBSan reported nothing, and TSan reported no data race.

## Compile time

The checks compile the tree in five configurations and parse it once more for clang-tidy. CPU
seconds for two typical files, with Clang 14, ASan and UBSan:

| Option | `core/peer/peers.cc` | `cli/cancel_command.cc` |
|---|---|---|
| `-O1` | 6.7 | 11.3 |
| `-O0` | 4.5 | 7.2 |
| `-O1` with a precompiled header of Abseil, fmt and the standard library | 5.2 | 8.1 |
| Parsing alone | 2.9 | 4.8 |
| clang-tidy | 11.0 | 32.9 |

With 229 such files, the estimate for two cores was well over two hours. `-O0` would slow the tests,
and a precompiled header saved about a quarter. Unity builds share the parsing, the template
instantiation and clang-tidy's pass over the library headers, so CI uses them, in batches of 12:

| Clean unity build | User CPU seconds |
|---|---|
| Release | 687 |
| ASan and UBSan | 940 |
| TSan | 539 |

The per-file builds were not run to the end, so there is no measured ratio.

The costs: file-local names must be unique within a directory; `misc-unused-using-decls` sees only
main files, so it needs `make lint` without `UNITY=ON`; and GCC prints `-Wsubobject-linkage` for
included sources. The Debian packages are still compiled file by file, which finds missing includes.
`UNITY` is off outside CI because an edit then recompiles a whole batch.
