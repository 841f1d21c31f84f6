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

## What failed

All figures are single runs of `stress/one_job_exceeds_its_capacity.py` at 5 times the capacity, as processes on one machine with a load average of 45 to 130.

| Attempt | Result |
|---|---|
| The window and the queue alone | 0% with two shards through `coflowd`. The submitters filled the inbox with 25,000 gathers in 50 ms, and the client's thread took 300 ms for each such batch |
| Slowing the submitters at 1,024 gathers a cycle | Still 0%. The thread's posted tasks each had a successor, and it read its socket only between two generations of them, which took seconds |
| Sending a queued gather with its original timeout | 15% to 22%. The node counted the wait in the client as queueing, and shed 99% to shorten a queue that the client kept full. The gather now leaves with the time that it has left as its timeout |
| Not counting shed gathers in an embedded node's slice, as for a socket | 48% against 64% with 24 shards, within the noise. They now count, since the client refuses at a lower cost |

Refusing at the age of the oldest gather alone was not built: at 10 times the capacity, the work that arrives until that age is reached takes several timeouts.
