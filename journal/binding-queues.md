# The queue of a Python service

## Problem

The C++ handler of a Python service put each request in a queue and returned. The node saw an idle worker, and
Python had an unbounded FIFO queue of its own. At twice its capacity, 8 of 600 gathers completed where 300 could
have, and expired requests held 191 MB.

## Options

| Option | Why not |
|---|---|
| State `thread_count` as the concurrency | A handler that keeps its request and returns `None` would hold a worker until the answer. A program that collects requests into batches would deadlock |
| Block one C++ thread for each Python thread until the handler returns | Exact, but the blocked thread loses the I/O loop to a spare, which adds two wake-ups to a call |
| **Python's threads take requests from the client's own queue** | Chosen |

`ServiceRunner` either runs a handler on the event loop's threads or signals an eventfd, on which Python already
waited. There is then one queue and one rule for workers in every language. A call's start time is the moment at
which Python takes it, and a handler that returns `None` frees its worker as a C++ handler does.

An event loop is one worker, which a task holds until its first suspension. A coroutine that computes without an
`await` is thereby planned correctly, and one that waits for I/O is as unlimited as before. The library cannot see
what a suspended task waits for, so a job whose tasks queue for an executor states its `concurrency`.

## The cost of a burst

In one round of `lab/benchmarks/interfaces/gathers.py`, every interface was within 14% of 0.4.0 or faster, except for
coroutine handlers with 32 trivial calls on each host: 4.0 ms against 2.2. The loop took up to 32 requests before it
ran their tasks, so each call's handler time included the others'. That misleads the node's plan, and the node delivers
fewer calls ahead to a worker that seems slow. Medians of nine alternating rounds, on a busy machine:

| Handlers | ms (range) |
|---|---|
| Threads | 2.9 (2.2 to 5.1) |
| Coroutines, 32 taken at once | 6.5 (4.5 to 8.6) |
| Coroutines, 4 at once | 5.2 (4.2 to 8.4) |
| Coroutines, one at a time | 4.7 (3.4 to 7.1) |

The ranges overlap, and an earlier run of three rounds had the last row slowest. One at a time was chosen first, because its
handler times are right. It still took an iteration of the loop for each call.

**The task now takes the request,** in its first step. The loop creates one task for each queued request, up to 32, and runs them all
in one iteration, while each handler time still starts with its own task. In seven alternating rounds on a busy machine,
threads took 2.28 ms (2.00 to 2.90), one at a time 3.31 ms (2.97 to 3.58), and this 2.52 ms (2.35 to 2.94). A plain function
now runs in a task too, which leaves one path for both kinds. Running a coroutine's first step without a task would save the loop's iteration, but then
`asyncio.timeout` fails in Python 3.11.

## One definition for two clients

The blocking and the asyncio client repeated 13 methods. Returning either a value or a coroutine from one method
would have lost the type annotations. Instead each request is one method that starts it, and two small wrappers
with a `ParamSpec` derive the public methods.

## Errors of the C API in Go

The last error's message is thread-local, and a goroutine can change threads between two calls: 73 of 12,800
calls got another call's message. An output parameter would double the functions, and a buffer in the client
handle is shared by goroutines and absent for `coflow_connect`. Foreign function interfaces already capture `errno`
with the result, so a failing call puts an id there, and a table keeps the last 16,384 messages.

## Forked children

`multiprocessing` forks without `exec`, so its children held an embedded node's port and locks, and the node could
not start again. A fork handler now replaces those descriptors in the child. The parent waits for that, because
it could otherwise restart its node before the child has been scheduled.
