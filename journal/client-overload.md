# A job above its capacity

A job that started small gathers faster than its client or node took them completed none ([K1804](bugs/bug-1804-submitters-outrun-client-thread.md),
[K1795](bugs/bug-1795-embedded-caller-starves-its-node.md)). They waited in four queues without a limit in time: the client's inbox, the socket to the daemon, the
socket back, and an embedded node's inbox. The node's shedder cannot help there. For a gather of two shards, its refusal costs the client about as much as a reply.

## The design

All of those queues but one are now short, and that one refuses by time.

| Part | Rule |
|---|---|
| The window | The node has at most 256 unread gathers, or a sixteenth of a timeout's worth in an overload. The client learns what `coflowd` has read from the shared channel and `SIOCOUTQ`, so daemons of earlier releases work too |
| `GatherQueue` | Holds the others. A burst may wait for half of its timeout. From the first refusal until the queue stays empty, the limit is a sixteenth, scaled by the gather's weight |
| Replies | While 128 KiB of them wait in the socket, a cycle sends only 16 gathers |
| Refusals | An iteration of the client's thread delivers a slice of them. Past 512 undelivered ones, each submission sleeps for 0.2 ms |
| An embedded node | Takes its job's requests in the time slice of a socket's client |

## Results

One run of `stress/one_job_exceeds_its_capacity.py`, as processes on 20 CPUs of a machine with a load average above 100. The capacity is that of a closed loop of 128 gathers, which an open
one can exceed. The targets are 70% complete, and 99% of another user's gathers on time. Nothing was refused 2 s after the end. Before the change, both cases with two shards completed nothing at 5 times,
and the other user had 0% on time at the embedded node.

| Job | Times the capacity | Capacity a second | Offered a second | Complete, % of the capacity | Other user on time, % |
|---|---|---|---|---|---|
| Embedded, 2 shards | 2 | 23,494 | 50,062 | 48 | 100.0 |
| Embedded, 2 shards | 5 | 22,372 | 85,135 | 62 | 100.0 |
| Embedded, 2 shards | 10 | 23,513 | 94,507 | 56 | 100.0 |
| Embedded, 24 shards | 2 | 5,937 | 11,804 | 85 | 95.0 |
| Embedded, 24 shards | 5 | 5,101 | 23,367 | 62 | 96.8 |
| Embedded, 24 shards | 10 | 6,140 | 50,072 | 54 | 99.7 |
| `coflowd`, 2 shards | 2 | 24,556 | 50,970 | 145 | 100.0 |
| `coflowd`, 2 shards | 5 | 28,365 | 139,296 | 140 | 100.0 |
| `coflowd`, 2 shards | 10 | 27,692 | 128,875 | 112 | 99.3 |
| `coflowd`, 24 shards | 2 | 6,065 | 12,303 | 80 | 99.8 |
| `coflowd`, 24 shards | 5 | 6,548 | 28,216 | 81 | 100.0 |
| `coflowd`, 24 shards | 10 | 5,941 | 69,735 | 76 | 99.4 |

Three runs of commit f8cbdd02 on a quiet machine of 32 cores, without a profile, completed these percentages of the capacity. The other user's share was not kept, except for one of 98%.

| Job | 2 times | 5 times | 10 times |
|---|---|---|---|
| Embedded, 2 shards | 95, 113, 85 | 91, 64, 62 | 92, 55, 65 |
| Embedded, 24 shards | 36, 56, 42 | 75, 94, 70 | 72, 68, 103 |
| `coflowd`, 2 shards | 125, 121, 132 | 143, 165, 131 | 131, 172, 113 |
| `coflowd`, 24 shards | 96, 49, 99 | 100, 74, 94 | 49, 92, 91 |

**Embedded nodes miss the targets, and so does `coflowd` with 24 shards in some runs** ([K2148](bugs/bug-2148-overloaded-embedded-job-loses-goodput.md)). With two shards, the job offered only 2.3 to 3.8 times
its capacity there. The sleep in `GatherAsync` slows it, so those rows do not show 5 or 10 times.

With 500 paused callers (`stress/many_paused_callers.py`), the daemon used to exit at its memory limit. In four runs it now grew by 268 to 307 MiB, against the script's limit of 296 for a quota of 256, and in three instrumented ones by
294 to 353. The other user had 92% to 100% on time, and 95% beside callers that did not pause. On the quiet machine it grew by 303, 321 and 376 MiB, and all of the other user's gathers completed. The [excess](bugs/bug-2147-paused-callers-exceed-quota.md) is not diagnosed.

## What failed

All figures are single runs of `stress/one_job_exceeds_its_capacity.py` at 5 times the capacity, as processes on one machine with a load average of 45 to 130.

| Attempt | Result |
|---|---|
| The window and the queue alone | 0% with two shards through `coflowd`. The submitters filled the inbox with 25,000 gathers in 50 ms, and the client's thread took 300 ms for each such batch |
| Slowing the submitters at 1,024 gathers a cycle | Still 0%. The thread's posted tasks each had a successor, and it read its socket only between two generations of them, which took seconds |
| Sending a queued gather with its original timeout | 15% to 22%. The node counted the wait in the client as queueing, and shed 99% to shorten a queue that the client kept full. The gather now leaves with the time that it has left as its timeout |
| Not counting shed gathers in an embedded node's slice, as for a socket | 48% against 64% with 24 shards, within the noise. They now count, since the client refuses at a lower cost |

`BurstsAfterAnOverloadAreNotRefused` first left 20 ms between an overload and a burst, which fitted the first rule: an overload ended as soon as the queue was empty. One batch can empty the queue in the
middle of an overload, so it must now stay empty for a sixteenth of the timeout. In that test, the queue drains in about 12 ms and must then stay empty for 12.5, so the gap became 24 ms. A burst that comes sooner is cut to the overload's limit.

Refusing at the age of the oldest gather alone was not built: at 10 times the capacity, the work that arrives until that age is reached takes several timeouts.
