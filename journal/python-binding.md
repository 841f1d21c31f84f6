# The Python binding

## Problem

Python needs a blocking client and an asyncio client over the C++ one, at 80% or more of its
throughput from 1 MB up. The C++ client runs callbacks on one I/O thread, and that thread also raises
`at_risk` before a deadline, so it must never wait for Python.

## How replies reach Python

Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Objection |
|---|---|
| Call the blocking C++ methods with the GIL released | A wait cannot be interrupted by Ctrl-C, and asyncio needs a thread for each wait |
| Take the GIL in the callback | A busy Python thread holds the I/O thread for the 5 ms switch interval, a quarter of the shortest deadlines. Taking the GIL during finalization ends the thread |
| A condition variable, waited in slices between signal checks | It polls, and asyncio needs a second mechanism |
| **The callback stores a C++ value and writes an eventfd** | Chosen. Threads wait in `select.poll` and asyncio in `add_reader`, so the interpreter itself handles the GIL, signals and shutdown |

There is one eventfd for each waiting thread and each `AsyncClient`, not for each request, so
outstanding sends use no descriptors.

A borrowed buffer is returned on the I/O thread, which may not call `PyBuffer_Release`. It is queued,
and the next call from Python releases it. A send's result is published only after its buffer is
queued; otherwise `handle.wait(); data.clear()` would raise `BufferError` now and then.

The first draft kept the GIL for sends below 16 KiB, to save the hand-off. Reading the client showed
that any request can block on backpressure for up to `reconnect_timeout`, so every request releases it.

## The worst gap: a thread for each `open` and `release`

The C++ client had only blocking forms of an open without a watch and of a release with a forced
sync. The first version ran each in a new thread, on the guess that a thread costs about 50 µs. On a
busy machine a new thread waits a whole 4 ms time slice, while a sleeping thread that is woken does
not. The fix adds the two asynchronous forms to the C++ client. Only `connect` and `list_hosts` still
start a thread.

Processes on one machine: two unshaped daemons at a nominal 10 Gbps, `lab/benchmarks/interfaces/run.py`, three
alternating rounds of 100 (100 B) or 30 (1 MB) coflows. **The 32 cores were saturated by other work**
(load average about 200), so waits are multiples of the time slice: the totals say little about an
idle machine, and they hide small differences. Medians in µs; the two versions ran one after the
other, each alternating with C++.

| Bytes | Interface | Open | Send call | Read | Release | Total | Throughput, of C++ in the same run |
|---|---|---|---|---|---|---|---|
| 100 | C++ | 80 | 14 | 3,861 | 3,960 | 7,960 | |
| 100 | Python, with threads | 3,990 | 77 | 3,788 | 7,999 | 15,928 | 50% |
| 100 | Python | 149 | 88 | 3,799 | 3,940 | 7,978 | 100% |
| 100 | asyncio, with threads | 3,957 | 68 | 3,772 | 8,052 | 15,952 | 50% |
| 100 | asyncio | 242 | 142 | 3,671 | 3,947 | 8,013 | 99% |
| 100 | CLI | 13,564 | | 39,415 | | 53,829 | 15% |
| 1 MB | C++ | 111 | 339 | 9,118 | 6,055 | 15,891 | |
| 1 MB | Python, with threads | 3,227 | 376 | 10,760 | 6,956 | 23,647 | 76% |
| 1 MB | Python | 211 | 326 | 9,340 | 5,956 | 15,941 | 100% |
| 1 MB | asyncio, with threads | 3,182 | 393 | 12,265 | 7,811 | 24,037 | 75% |
| 1 MB | asyncio | 234 | 388 | 9,882 | 4,025 | 16,003 | 99% |
| 1 MB | CLI | 13,445 | | 40,204 | | 53,649 | 30% |

The open and send columns, which wait for no disk, show the binding's own cost: about 70 µs for a
call in the blocking client and 130 to 160 µs in asyncio, with cold caches. The CLI pays for three
process starts and a synced output file.

1 GB, one coflow for each interface in each of three runs, load average 90 to 120. Seconds, which
are also nanoseconds per byte:

| Interface | Run 1 | Run 2 | Run 3 | Median, of C++ |
|---|---|---|---|---|
| C++ | 6.57 | 5.48 | 4.78 | |
| Python | 6.30 | 6.55 | 4.13 | 87% (runs: 104%, 84%, 116%) |
| asyncio | 7.67 | 4.55 | 5.23 | 105% (runs: 86%, 121%, 91%) |
| CLI | 8.09 | 8.20 | 10.09 | 67% |

The noise exceeds the differences between the libraries, which run the same code for every byte. In
all three, the send call typically takes 0.6 to 1.0 s of that (2.4 s once) to checksum the buffer and
copy it to shared memory. C++ can avoid the copy with `FlowSource::Allocate`. Python does not expose
it, because a view that escaped from the fill function would outlive its mapping.

## A wrong first benchmark

The first version also waited for the sender's result in each sample, and every 100 B flow took 21
to 24 ms in C++ too. The receiver had the bytes after about 4 ms, and the rest was the sender's
confirmation. That matches `kLazyDelay`, the 20 ms for which a frame off the critical path waits to
share a datagram. The benchmark now times the receiver and checks the senders' results after each
round.

## Gathers and services

The rule that no thread of the library takes the GIL also holds for gathers. A C++ handler only queues the
request and writes an eventfd; Python threads, or the asyncio loop, take it from there. Calling the Python
handler directly from the library's handler thread would save that wake-up. It was not built: asyncio
needs the queue anyway, the saving is at most the 0.07 to 0.15 ms by which a Python shard trails a C++ one,
and a handler that still ran at interpreter exit would block the exit. A caller takes all the replies that
have arrived in one call, so a wide gather costs a few wake-ups and not one for each reply.

`lab/benchmarks/interfaces/gathers.py`, processes on one busy machine, with a development build. Each figure
is the median time as a multiple of C++ in the same run; the two runs did not alternate.

| Replies | Changed end | First version | Second version | Change |
|---|---|---|---|---|
| 8 x 100 B | CLI caller | 11.9 | 10.9 | None |
| 256 x 1 KB | asyncio shards | 1.83 | 1.40 | Below |
| 8 x 4 MB | Python caller | 1.43 | 1.64; 1.24 with `zero_copy` | Below |

- **The CLI** has the largest ratio, but `coflow gather --help` already takes 3.4 of its 5.0 ms, and
  `/bin/true` 1.5 ms. [cli-start.md](cli-start.md) has taken what that offers.
- **asyncio shards** paid, for each request, a task, a done callback in a second turn of the loop, and a
  subscription to its cancellation. Now the task itself replies, and only tasks that are still running after
  their first step subscribe. The two changes were not timed apart.
- **Large replies** are copied into `bytes`, whose fresh pages fault. `zero_copy` delivers memoryviews. It is
  not the default, because `json.loads` and `decode` need bytes, and because a view costs more than a small
  copy: 1.35 against 1.04 for 256 x 1 KB.

The asyncio change introduced a bug. It identified a task by the address of its request, and Python reuses an
address at once, so a cancellation that was read after its task had ended cancelled a later request. Every
test passed. A stress run that mixed cancelled and normal gathers failed 9 of 4,778 normal ones. Tokens now
come from a counter. A hand-ordered regression test passed on the faulty code too, so the test is a seeded mix
of gathers, which fails on it.
