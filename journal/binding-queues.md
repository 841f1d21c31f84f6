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
