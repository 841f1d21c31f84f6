# A 1 GB flow from memory

## Problem

A 1 GB `FlowSource::Borrow` took 4.4 s from `Send` to the end of `Read`, on a link that needs 0.85 s.
All figures are from `interface_bench` on one 32-core VM, two unshaped daemons at 10 Gbit/s, at a load
average of 15 to 50 from other work.

| Step | Seconds | Profile |
|---|---|---|
| Copy into a memfd, and checksum | 0.8 to 1.1 | The kernel allocating 4 KiB pages |
| Transfer and sync | about 0.85 (the link's time; not measured by itself) | |
| Map the blob and verify it | the rest, 1 to 3 | XXH3 took 1.9 s, apparently in the VM's first touch of fresh page-cache pages |

## Changes

| Change | Before | After |
|---|---|---|
| Up to four threads touch the mapping's pages and hash it in order; transfer included, six alternating flows each | 1.84 to 2.74 s, median 2.37 | 1.54 to 2.55 s, median 1.92 |
| Failed: four threads copy into a mapping of the memfd | 0.8 to 1.1 s | 0.75 to 0.78 s, at about three times the CPU |

The parallel copy contends for the memfd's page-cache lock, and `munmap` adds a serial pass. It was
removed. A job avoids the copy with `FlowSource::Allocate` or `OpenFile`.

The end-to-end median fell only from 3.3 to 2.9 s. The profile's two other findings matter more,
because both stalled an event loop:

- Verification ran on the client's I/O thread in slices of 1 MiB, but each slice could wait for the
  disk. It now runs on up to eight threads for each client.
- The last `munmap` of 1 GB of shared memory took 0.52 and 0.55 s in a separate program. The daemon's
  loop did that at the release, or the client's at the result. A mapping or descriptor of 16 MiB or
  more is now released on a thread of its own.
