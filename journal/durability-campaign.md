# A campaign of long, overlapping faults

**Problem.** 0.5.0 passed 100,000 seeds and still lost data. Its mixes gave every host the same cluster file, and rarely had two or
three hosts, a drain during an outage, a cut-off deputy or a disk that fails under a running node.

The `durability` mix has those states. Its checker knows nothing about the faults, so it exempts no loss. Its first 400 seeds found
that a host which took itself for new lost its earlier flows, in 13 seeds; see K52.

To check the mix, each of three fixes was removed in turn:

| Removed fix | Seeds | Seeds with a violation |
|---|---|---|
| None | 1,500 | 0 |
| K24: silence lowers no quorum | 300 | 6 |
| K25: only a declared removal waives a vote | 300 | 17 |
| K27: a deputy catches up after each election | 1,500 | **0** |

K27 needs five faults in one order, and a heal within a narrow window. So clusters of five or more got a fourth round with that order, and with
random hosts, delays and requests. Seeds 1 to 1,000 now have 5 failures without that fix (18, 279, 441, 583 and 974), and none with it. The round
was written for K27, so it does not show that the mix finds other bugs of that depth.
