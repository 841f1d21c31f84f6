# Threads of the daemon and the client

## Problem

The protocol core is single-threaded, its timers are tens of microseconds, and a test machine runs 512
to 2,000 daemons. An idle daemon must cost nothing, and a wake-up as little as possible.

## The daemon

One epoll loop owns the core and the client sockets. The store has three threads (log, blobs, timers),
the link starts its own only while it is busy, and a reload resolves names on a temporary thread.
Only this design was built; the points below are reasoning, except for the figures.

- The timeout goes to `epoll_pwait2`, so a timer needs no `timerfd_settime`. The kernel adds 0.1% of the
  delay as slack, which is 60 ms on a one-minute deadline, so waits above 50 ms end 1/128 early.
- The completion eventfd is edge-triggered and never read.
- Each client gets one read of 64 KiB (or the rest of one frame) in an iteration, and all clients
  together 300 µs, starting from a rotating index.
- Replies are written once for each iteration. Demoted, complete and missed are written at once,
  because the rest of that iteration sends the outcome to every sender.
- `--stamp-log` stores each line in a preallocated shared mapping: no system call, and it survives
  `SIGKILL`. It is off by default because the file grows without bound.

Processes on one machine, a 32-core VM with a load average near 90; one run each:

| Hosts in the cluster file | Start to first hello | CPU for the start | RSS (anonymous) | CPU in 2 idle seconds |
|---|---|---|---|---|
| 1 | 36 ms | 11 ms | 11.0 MB (0.6) | 0 |
| 2,000, none running | 33 ms | 23 ms | 12.4 MB (1.8) | 0 |

A `perf` profile of the daemons in `coflow bench --workload incast --hosts 16 --link-mbps 1000
--no-shaping`, on the same saturated machine, was flat: `memmove` 3.6%, `malloc` 2.8%, reassembly 2.4%,
the timer heap 2.2%, AES-GCM 3.4% in its two main functions. No function of `src/daemon` or `src/ipc`
was among the first 22. The client socket costs the daemon 0.5 to 4 µs for a small flow
([client-transport.md](client-transport.md)) of the 144 µs that this run charged to each flow, so it
was not tuned further.

## The client

The calling thread writes its request itself, which saves a wake-up of the I/O thread. Requests made
in callbacks are written together; that alone cuts the CPU for each flow about fivefold. The I/O
thread reads, runs callbacks and keeps one `timerfd` for all its clients. A timer that is no longer
needed stays armed: cancelling costs a system call for each coflow, and each expiry measures the
lateness that widens the `at_risk` guard. The thread takes no lock; see
[client-without-locks.md](client-without-locks.md).

At first the loop read a socket before it ran due timers, so that a waiting `complete` would make
`at_risk` unnecessary. In the run above, the thread was descheduled for 66 ms and then delivered its
overdue notices 0.3 ms after it resumed, which the checker counted against P2. Timers now run first;
the effect of that change alone has not been measured.
