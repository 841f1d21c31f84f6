# How `coflow doctor` probes peers

## Problem

A wrong key, a filtered port, a small path MTU and a switch that clears DSCP all look alike to a job:
coflows miss. Reachability, MTU and DSCP can only be tested with an answer from the other side.

## Options

Only the third was built; the others were rejected on paper.

1. **The command sends from its own socket.** It needs the key file, and its source port is not the
   daemon's, so it can pass or fail where the daemon does not. It would test the key on disk, not the
   key that the daemon has loaded, which is the question during a rotation.
2. **New frames in the protocol core.** The core never sees a received DSCP, and should not.
3. **A prober beside the core.** A plaintext whose first byte is 0x7F goes to `Prober` and not to
   `Node`. The answer has the probe's size and queue, and carries the DSCP that arrived, the MTU, the
   host count and the key ids. The daemon keeps no timers, only the last 4,096 answers; the command
   paces 16 hosts every 2 ms and tries five times. Answers go to the peer's known address, so a
   replayed probe cannot be reflected at a third party.

The key ids were added when writing the rotation procedure: after `key add` every host is reachable
whether or not it has reloaded, so reachability cannot tell that `key activate` is safe.

## Checks (processes on one machine)

In a network namespace with three daemons on loopback:

| Injected in the kernel | `doctor` |
|---|---|
| nftables sets DSCP 0 toward one host | Names that host, and each class as changed on the way there only |
| nftables drops packets above 1,400 bytes to another | Names that host; "1400 bytes pass" |
| Interface MTU 1,450 | Names both peers; "1420 bytes pass" |
| `socket_buffer_bytes` 512 MiB, above `rmem_max` | Warns, with the `sysctl` command |

The MTU search tries a list of common sizes, so it can understate: 1,420 for 1,450 above. Each failed
size costs one timeout; the run with the first two faults took 3.2 s. A healthy cluster of 128 daemons
with shaped 100 Mbps links took 0.29, 0.29 and 0.30 s.

A key rotation, an added and removed host, and the restart of a host that took no part in the
transfers ran beside a loop of 300 KB transfers: 99 transfers, none failed.

## Wrong guesses in the other commands

- `drain` was to count running coflows from the daemon's listing. That is limited to 10,000 and to
  the caller's own coflows, and `lead_coflows` includes tombstones. It reads a new gauge,
  `running_lead_coflows`.
- `recv` on a host that is not a receiver printed "complete; wrote 0 flows" and exited with 0, because
  an empty read is a valid answer of the library. It is now an error.
- `explain` said only that the port could not carry a 200 MB coflow with a 3 s timeout on an idle
  1 Gbps link; the coflow then completed in 1.83 s. The cause was the half of a port that bulk may
  reserve, which `explain` now states.
