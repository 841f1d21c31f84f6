# An overloaded 10 Gbps port

**Problem.** rialto at load 3 was 95.8% on time against 97.8% in the fluid model, and the median
demotion came with 5% of the timeout left. Nothing like it showed at 100 Mbps. The figures below are
from the simulator, for that trace's busiest receiver alone, for 1 s (fluid 91.7%). This is seed 1,
which is also reported, because no other run had shown the problem.

| Change, each on top of the last | On time | `at_risk`, of 2,154 | Median notice | Dropped |
|---|---|---|---|---|
| None | 85.3 | 282 | 0.04 | 0.43% |
| Plan with the share of the port that unscheduled bytes leave | 88.2 | 131 | 0.56 | 0.49% |
| The coflow being served may exceed the reassembly quota | 89.0 | 168 | 0.59 | 0.49% |
| Short coflows aim to end before their notice is due | 89.7 | 1 | 0.73 | 0.48% |
| Unscheduled allowance of 6 port buffers instead of 16 | 90.3 | 0 | 0.70 | 0.06% |
| Demoted coflows lose their lane at once (below) | 89.6 | 1 | 0.58 | 0.06% |

At 10 Gbps most coflows fit in their unscheduled allowance, so much of the port was never the
planner's to give. Large coflows seemed to fit until their last milliseconds.

**Wrong guess.** A smaller allowance should have helped, and instead gave 82%. I suspected the pacer,
but the port was at line rate. Each waiting flow's first bytes had allocated its whole buffer; 300
waiting coflows filled the 256 MiB quota, and flows of the coflow at the head could not start.

On the whole trace these changes took 95.8% to 97.4%, and `at_risk` from 700 of 27,000 to 6.

## The notice and the last milliseconds

The client warns at 4% of the timeout before the deadline, because real timers are late, so the lead
must have decided by then. On a full port, deadline order finishes everything just in time, so many
coflows were still pending then, and were demoted although they fitted.

| Option | Result |
|---|---|
| A coflow demoted by the notice keeps its lane | Rejected by the fault campaign in 52 of 500 seeds: senders used a high switch queue after the demoted stamp. The check was right, and the option was removed |
| **A port admits a coflow that still fits when the notice is due, unless a sender is silent** | dense 69.5 to 71.4, fanin 92.3 to 92.5, with a few more admitted misses |
| Aim early, on both sides, for jobs below 2% of their timeout | Cost 0.2 to 0.5 points on fanin. I blamed the smallest coflows, but every *sender's* part is that short, and senders proposed demotions |
| The same for jobs below 4.5 ms | No better on fanin, and dense (seed 1) fell from 69 to 62 |
| **At receivers only, below both limits** | fanin and dense as without it, and the 10 Gbps port as above |
| A client guard of 1% of the timeout | fanin at load 1.5: `at_risk` 5 instead of 28, of 1,876. Not taken: the larger guard is what keeps P2 on real timers |
