# K1951: In a shuffle of 2,000 hosts, a slow host is offered more control packets than its link passes

Status: open
Severity: other

**Found by** the simulator's test of control traffic.

**Symptom** A host with a link of 700 packets a second, which exchanges a flow with each of 1,999 others, is offered about 1,200 a second. The target is 500.

**Cause** Heartbeats are at most 5 s apart, so those of 1,999 hosts and their Pongs are 900 packets a second, which fills the link by itself. Unanswered ones are repeated each second.
The standing queue then closes the host's congestion window, so its flows stay unfinished, and their receivers keep asking. Of the 1,160, 450 are heartbeats, 320 other Pings, 340 Grants and 150 Pongs; some share a datagram.

**What failed** In the simulator, each row on top of the one before.

| Change | Packets a second |
|---|---|
| Behind a queue, a background retry waits for 16 times its delay | 1,155 |
| Behind a queue, heartbeats are 10 s apart | 1,120 |
| And an unanswered one is not repeated sooner | 900 |

None was kept. The last two delay the repair after a slow host dies, and start needless repairs after one lost Ping.

**What remains** The queue drains only if heartbeats are about 20 s apart, which would triple the time in which a second disk's loss destroys a flow.
A few hosts could instead monitor each host, and tell the others of its silence.

**Tests** `DISABLED_Large/SlowHostTrafficTest.Shuffle/1`, which fails, and is too large for CI. `fleet/slow_host_gets_few_packets.py` is expected to fail, with about 630 packets a second from 400 daemons.
