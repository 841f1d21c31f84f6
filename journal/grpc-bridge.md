# The gRPC bridge

## The problem

A trial with a real search engine showed that gathers beat gRPC, and that nobody would adopt them if every
service had to be rewritten, in a language with a binding. The bridge keeps the servers unchanged, and gives
the aggregator one gRPC method. [The manual](../docs/grpc.md) describes it, and
[its figures](../docs/performance-grpc.md) are separate.

## A status is an error, also when it is long

A status has to reach the caller exactly, and gRPC's can have kilobytes of details. A shard's error has at
most 512 bytes, because it travels in one datagram. The options were reasoned through; only the last was built.

| Option | Why not |
|---|---|
| Wrap every reply in an envelope with a status | An error would count toward `min_reply_count` and `complete`, would look like a fast replica, and could not fail over. Native callers would have to unwrap replies |
| An envelope only for long statuses | The same faults, but rarely, which is worse to debug. It also needs an escape for replies that look like one |
| Truncate | It loses `google.rpc.Status` details, which programs act on |
| Transfer errors like replies | It puts grants and retransmission on the error path of the wire format, for one user |
| **Send a short status whole; keep a long one at the shard, and fetch it with a second gather** | Chosen. It costs a round trip for a long error, and a second service name |

The fetch has its own service so that it neither waits for a worker nor lowers the service's cost estimate.

That service was first `NAME.status`. Two bridges of one service on a host, as during a deployment, then shared it, and a
fetch could reach the one without the status. Each process now has a random name, which the truncated status carries. A small slot number, taken
by binding an abstract socket, would keep the names few, but is not exclusive between containers. Random names would use up a user's 16 metric
labels at the lead, so a label ends at `#`.

## Cancelled handlers

A gRPC client that cancels a call gets its result at once, and the server sends nothing when the handler returns. An expired deadline has the same effect.
So the bridge can either pass on the cancellation or know when the worker is free, but not both. The default passes it on, and `--no-cancel`
chooses the other for servers whose handlers never check. With such handlers at a utilization of 1.05, on an idle VM, seeds 1 to 3 missed 6.8%, 8.9% and 9.7% by default and
7.4%, 7.9% and 8.9% with it. The gain is within the noise, presumably because the node cancels few running calls: it does not start one that cannot finish.

## One bridge for each user

A gather must run under its caller's uid, and the daemon takes the uid from the socket's peer credentials.
A root bridge could connect once for each caller from a thread with that uid. But the client library
reconnects by itself after a daemon restart, and starts threads later, so one thread with the wrong
credentials would give a user root's access. A request to act as another user would be a new privilege in the
daemon. So a bridge has no privilege, and refuses every uid but its own. gRPC does not expose peer
credentials for a plain Unix socket, so the bridge accepts connections itself and hands gRPC the descriptor.

## Threads

The request path has no handoff between threads at a shard: the client's I/O thread starts the gRPC call,
and the thread that reads the response passes the reply to the daemon. At an
aggregator, results that arrive during a write share the next response.

Debian's Abseil checks the lock order on every mutex operation, which the gRPC peers in `lab/` already turn
off; so does the bridge. It also turns off channelz and the bandwidth probe, and uses the daemon's allocator.
The gain of these three is not established: on a machine that other builds had loaded, p50 was 10.4 and
10.8 ms without them and 11.7 ms with them, against 8.8 to 9.0 ms for direct calls, and the load differed
between the runs.

At light load a query passes through four more processes in each direction than a direct one: two bridges
and two daemons. Embedding the nodes removes two of them, and lowers the added p50 from 1.27 to 0.80 ms. It
is not the default, because a host may have other jobs and the bridge would hold the cluster's key.

## The client at a shard

The bridge took up to 2.4 times the CPU time of direct calls, and gRPC's client in the shard's bridge was the largest part: as much as the server's whole call. A direct caller runs
the same code, but a hundred times in a row and so with warm caches. Over half of that bridge's samples were in gRPC's libraries.

`grpc_bridge_bench --rate R --aggregators 1` asks for 100 replies of 100 B, with handlers that do no work. All figures are from processes on 8 CPUs of one busy machine, through `coflowd`,
without link-time optimization, in µs of CPU time for a call.

| Client | The shard's bridge, 12 hosts, two runs side by side |
|---|---|
| gRPC | 309, 294 |
| Without its retry filter, which repeats a call after a GOAWAY | 288, 276 |
| Also with its minimal stack | 276, 281 |

| Two alternating runs | Client | The shard's bridge | All processes | Direct: caller and servers | Ratio |
|---|---|---|---|---|---|
| 8 hosts, 100 queries a second | gRPC | 72, 70 | 202, 197 | 166, 164 | 1.2 |
| | **nghttp2** | 40, 43 | 159, 171 | 156, 166 | **1.0** |
| 100 hosts, 30 a second | gRPC | 390, 380 | 953, 935 | 399, 399 | 2.4 |
| | **nghttp2** | 167, 161 | 735, 702 | 389, 401 | **1.8** |

Both clients ran with [the shared channel](daemon-exchange.md). Before it, and with more idle CPUs, the ratios were 1.9 and 2.5 in one run each. So the target of 1.5 is met only where a host has several shards.
With one call for each host, the server takes 330 of the 720 µs and the daemon 180, of which 60 are its idle work. The bridge's own idle work fell from 44 to 1, because it no longer polls its channel.

Each connection runs one call at a time. Headers that exceed the server's limit then fail only their own call, which needed a special case before. The cost is that calls share no write.

I first accepted nghttp2's fixed limit of 64 KiB for one header value, since gRPC's own default is 8 KiB. But the manual promises a status of 64 KiB, and the script of K950, with 60 KB of details, no longer ran.
So a filter takes large values out of a header block before nghttp2 reads it, which needs a Huffman decoder of 20 lines. A Go 1.19 server with a connection age of 100 ms answered 22,360 calls without an error; Java was not run.

## Where the added latency is

A trace of every system call on one query's path, and a comparison of each query's latency in both modes, found no wait of the protocol: on a
busy machine the median difference was 1.4 to 1.6 ms for every width, handler time and reply size that had 40 queries. It is eight wake-ups of 60 to 100 µs each, and
the work after them with cold caches. The profile is flat: of the bridges' and daemons' time, 44% is in the kernel and 19% in libgrpc.

One further wake-up could be removed. A call with a deadline arms a timer in gRPC, whose thread is woken for it, although the node cancels the call at
the deadline anyway. That timer is now off; the gain was not measured by itself. Busy polling would remove four of the eight and cost a core for each process, and
was not built.

Above capacity, a worker idles from its answer until the next call has passed through the daemon and the bridge. On an idle VM, seeds 2 and 3 missed 7.3% each.
Delivering one call ahead to the bridge gave 6.5% and 6.6%, so the node now rounds that count. Keeping a fifth call at the server gave 4.3% and 11.5%, and would break the
promise of `--concurrency`.

## Runs on an idle VM

These are release builds. The last column is the mean number of the VM's vCPUs that waited for a physical CPU, over a period with other measurements too.

| Code | Seeds | Misses, as a share of least-request's | Added p50 at light load, ms | Waiting vCPUs |
|---|---|---|---|---|
| Just before 3963571, with gRPC's timer | 1, 2, 3 | 46%, 54%, 50% | 0.77, 0.89, 1.39 | 0.01 |
| cf7c7fd | 2, 3 | 45%, 42% | | 0.2 to 0.6 |
| 1e3626a | 11, 12, 13 | 60%, 54%, 39% | 1.73, 1.15, 1.23 | 0.3 to 1.0 |

So the medians of the quiet series just meet both targets, and those of the last miss both. I expected an idle VM to settle the question, but its host matters as
much. The series differ in code, seeds and host, so none of the three is shown to be the cause.

## Other languages

The tests use C++ and Python. A Go 1.19 client and server with grpc-go 1.33 were also run once through two
bridges, with metadata, a reply and a 400-byte status. Java was not run.

## Wrong guesses

- The benchmark first had 24 shard hosts. On 8 CPUs direct calls then used 64% of the CPU and the bridges 98%,
  so it measured the CPU instead of the workers. It now has 12.
- The bridge gains nothing by itself. Before the nodes planned their workers, it missed 70% of the queries
  where direct calls missed 20% to 26% (24 hosts, one run, with that CPU shortage). With the plan and 12 hosts,
  the same seed gave 5.9% against 15.8% for least-request.
