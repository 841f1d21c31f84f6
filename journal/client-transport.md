# Moving bytes between a job and its daemon

## Problem

Most flows are 125 B to 50 KB, and a few exceed memory. The daemon serves several users, so a client
that truncates a source must not crash it, and a reader must not get a descriptor that exposes other
users' bytes.

## Measurements

`client_transport_bench`: the library against the daemon's `ClientServer`, whose handler reads each
payload in 1,400-byte pieces and answers at once. Processes on one machine: a 32-core VM that was
overloaded by other work (load average 54), so compare the columns and distrust the absolute values.
Two builds, with `kMaxInlineBytes` of 8 MiB and of 8 KiB, ran alternately three times each.

One `Send` of borrowed bytes at a time; wall time in µs, for each run:

| Flow | Inline on the socket | Sealed memfd, mapped by the daemon |
|---|---|---|
| 16 KiB | 71, 23, 36 | 120, 105, 84 |
| 64 KiB | 130, 65, 114 | 225, 190, 177 |
| 256 KiB | 355, 220, 220 | 455, 555, 507 |
| 1 MiB | 1,147, 763, 925 | 1,812, 2,128, 1,863 |
| 4 MiB | 3,959, 4,330, 3,636 | 7,896, 8,254, 8,382 |

Sends of 1,000 B with 256 outstanding; µs for each flow, over all six runs:

| Caller | Client CPU | Server CPU | Wall |
|---|---|---|---|
| An application thread: one `sendmsg` each | 4.5 to 7.9 | 1.9 to 4.0 | 5.8 to 6.7 |
| Callbacks: one `sendmsg` for a batch | 0.9 to 1.2 | 0.5 to 0.8 | 1.1 to 1.5 |

A `Read` of 100 flows, checksums included: 77 to 177 µs at 500 B each, and 1.8 to 2.4 ms at 50 KB
each. The 8 KiB build split those flows into chunks and reassembled each in a mapping of its own:
10.2 to 10.3 ms. So a flow that fits one frame is delivered from the frame's buffer.

## Decisions

- **Inline up to 1 MiB.** The guess was that shared memory wins from a few hundred KiB. It lost at
  every size: the bytes are still copied once, into fresh pages that both processes then pay for.
  The limit is not higher because inline bytes delay later requests on the same connection, and
  because one memfd serves every `Send` of a source.
- **Sealed or `pread`.** The daemon maps only a fully allocated tmpfs memfd that is sealed against
  shrinking and writing. Anything else is read with `pread`, where a truncation is an error and not
  `SIGBUS`. That is one system call for each datagram of a file; its cost was not measured.
- **Reads are streamed** in frames of about 192 KiB, produced only while the socket has room. A large
  flow that has a file to itself is passed as a reopened, read-only descriptor. A log segment never is.
- **Large flows are verified on other threads**, so that a 4 GiB flow does not delay another coflow's
  `at_risk`; see [large-flow-in-memory.md](large-flow-in-memory.md).
- **The queue limit counts only buffered bytes.** At first it also counted referenced payloads. A
  callback that sent 65 flows of 1 MiB would then have failed, although they use no extra memory.

A connection that carries gathers also has [a buffer in shared memory](daemon-exchange.md).
