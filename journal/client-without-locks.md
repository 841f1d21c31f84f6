# A client I/O thread that waits for nobody

## Problem

The client's I/O thread raises `at_risk` from its own timer (P2). On saturated machines notices came
a few milliseconds late, and [promise-check-processes.md](promise-check-processes.md) guessed at a
descheduled holder of the client's mutex or of the allocator's. Both guesses were right.

## The experiment

Processes on one 32-core VM, at a load average of 30 to 70 from other work. One thread sends flows of
0 or 1,000 bytes, which the daemon refuses, with up to 2,000 outstanding. It shares one CPU with four
spinning threads. Another thread opens 700 coflows with a timeout of 40 ms that can never complete.
`perf record -e syscalls:sys_enter_futex,syscalls:sys_exit_futex` lists the I/O thread's waits.

| Version | Runs | Waits above 2 ms | Where | Late notices in each run |
|---|---|---|---|---|
| Two mutexes (bbaf7fb) | 6 | 29, up to 35 ms | The connection's mutex (24); `free` (5) | 0 to 30 |
| 1. No mutex; the I/O thread frees the inbox's nodes | 2 | 29, up to 24 ms | `free` | 36, 53 |
| 2. Nodes are reused; submitters free finished requests | 4 | 7, up to 31 ms | `free` of the write buffer | 0 to 18 |
| 3. The write buffer is kept up to 4 MiB | 6 | 0 | | 1 to 9 |

The first and last rows ran alternately. Version 1 passed a test with a blocked submitter and was
worse than the mutex: a node is too large for glibc's lock-free fast bins, so freeing it takes the
lock of the submitter's arena. With tcmalloc preloaded it still had 9 and 13 late notices.

Late notices remain, the worst 27 ms against 30 ms before. In three runs with a trace of context
switches, one wait was a page fault behind the kernel's `mmap_lock` (16 ms). The other long ones
began in `epoll_wait`, where the trace does not separate sleeping from waiting for a CPU.

## Design

- The I/O thread alone owns the session and the timers. Requests reach it through a lock-free inbox.
- A submitter that can take the writer, with one atomic exchange, writes its own request, so a `Send`
  still wakes only the daemon. Otherwise the I/O thread writes it, and later requests queue behind it.
  The I/O thread never waits for the writer; whoever releases it schedules the next attempt.
- The daemon requires increasing ids, so the id on the wire is assigned at the write, and mapped to
  the session's.
- A watch wakes the I/O thread, which starts the timer. That is one more wake-up for each coflow.
- Only memory that the job cannot observe is left for the next submitter to free. A borrowed payload,
  a file and a callback's captures are released at once, on the I/O thread.

## Not built

| Option | Why not |
|---|---|
| The I/O thread writes every request | One more wake-up for each `Send`; see [wake-up-cost.md](wake-up-cost.md). |
| A timed lock on the I/O thread | Callbacks submit requests, and would still wait. |
| A second thread for `at_risk` | Callbacks must not overlap, so it would wait for the first. That was wrong; see [late-notices.md](late-notices.md). |
