# Monitoring and explanations

## Problem

0.3.0 exported totals for each host. An operator could not alert on one service, or see that coflows
were getting close to their deadlines. `coflow explain` read the lead's live table, which a gather leaves
as soon as it ends, and it guessed the cause of a miss from one bit: whether any flow was listed as late.
With a slow path or a throttled daemon it blamed the senders' jobs or the last sync. Looking also had a
cost: a metrics request counted the open descriptors on the event loop, and `coflow top` listed every
finished coflow only to hide it.

## One record for each outcome

| Option | Result |
|---|---|
| Each layer of the core keeps its own history and histograms | Not built. There would be two of each, and the simulator would pay for them on every host |
| prometheus-cpp's registry, with labels looked up for each gather | Not built. It takes a mutex and builds a map of strings for each lookup, and has no bound on labels |
| **The core reports one `OutcomeRecord`, and the runtime keeps what it needs** | Chosen. The record holds only views, and the same one feeds the metrics and `explain` |

A loop around the runtime's two classes, with GCC 12 at `-O2`, once, on a busy machine:

| Operation | Time |
|---|---|
| A complete gather of one service | 48 ns |
| A missed gather with 8 late shards, among 17 users and 20 services | 88 ns |
| The copy that a scrape takes on the event loop, with every label set in use | 0.25 ms |
| Searching 8,192 outcomes for an id | 0.03 ms |
| Listing 20 misses as JSON | 0.5 ms |

A gather of 300 shards costs milliseconds of CPU, so the first two rows are negligible. The text of
`/metrics` and the count of descriptors are made on the HTTP server's thread.

## Decisions

- **The limit on service labels is for each user.** Users choose the names. With one limit for the host,
  a job that puts a query id in the name would take every other user's labels.
- **Labels are escaped twice.** The Prometheus library escapes quotes and newlines, but passes on bytes
  that are not UTF-8, and one such label fails the whole scrape. So names are C-escaped first.
- **Failures have a ring of their own.** A busy aggregator ends 600 gathers a second, so one ring of
  4,096 would forget a miss in 7 s, before anyone could ask about it.
- **Slack is a share of the timeout**, not seconds, because one service mixes timeouts from 20 to 300 ms.
- **The cause comes from recorded facts.** Each late flow has the stage that it had reached, and a
  demotion has the resource that limited the port. For its own CPU, the lead sums the time by which its
  timers ran more than 1 ms late during the coflow. The duration of loop iterations would not do: a
  throttled or paused process mostly loses its time between them.
- **One thread and `poll` for HTTP.** prometheus-cpp's `Exposer` cannot serve another page or status,
  which `/health` needs. Release 0.4.0 used CivetWeb directly, which gives each connection a thread: six
  idle connections delayed `/health` by 6 s, its stop waited for a poll interval (1.6 s instead of 3 ms),
  and it refused an IPv6 address. More threads would only move the limit. libmicrohttpd would add a TLS
  library to every job that loads `libcoflow`, and Debian's cpp-httplib also has a thread for each
  connection; neither was tried. The server needs only the request line, so it is now a `poll` loop that
  closes the oldest of 64 connections to accept another.

## What went wrong

The unit tests passed while no outcome reached a real daemon. `Node` wrapped the driver's `Environment`,
and `RecordOutcome` has an empty default, so the wrapper compiled without forwarding it. Only the tests
that scrape a running daemon noticed.

The first test of a slow path slowed both hosts and expected the receiver's ingress to be named. The queue
forms at the first slow hop, so the node rightly named the sender's egress.

For stored coflows, `explain` first inferred the cause from the reports: a slow disk if no flow was listed
as late, and a slow path if announced bytes were absent. Tests on real daemons refuted both. A receiver
that lacks nothing sends no list, and a miss drops the partial flows with their sizes, so the command blamed
the sender for a slow path, just as 0.3.0 had. Now each receiver tells the lead, after a miss, the stage of
its least advanced flow. That report is not repeated; if it is lost, the command says that it has none.

## Limits

If nothing comes back from a reachable shard, the lead cannot tell a starved node from lost datagrams, and
says both. That shard's own `coflow_bottleneck` tells them apart.
