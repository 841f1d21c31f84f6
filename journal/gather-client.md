# The client's side of a gather

These decisions rest on reasoning and on tests, not on timings.

## Who decides the status

A gather has one observer, so no other party can contradict it. The library therefore decides, and the node
only advises: `GatherView` accepts each shard once, completes the gather at its last reply, and turns anything
from the deadline on into missed. A paused daemon then cannot make a gather late, and `outcome_unknown` does
not exist.

One view was not enough. The session decides when a reply is read, but the callback can run much later, after
300 slow reply callbacks or a descheduling. So the same class filters a second time, with a fresh clock reading,
just before the job's callback. Deciding only there was rejected because the simulator drives the session and
has no callback thread, so it would have tested different logic from the one that ships.

The standby threads of [late-notices.md](late-notices.md) cover gathers too: their `at_risk` is one more input
of the second view.

## A lost daemon

Stored requests are repeated after a reconnect. A gather is not: it ends as missed with `kNodeLost`. A daemon
takes longer to restart than most timeouts, and the caller knows better than the library whether the absent
shards are still worth asking. Services are renewed, for ever, and a refused renewal is retried, because a
blocking `Serve` has long returned and nobody would hear of the failure.

A handler can answer after a restart. If call ids started at 1, that answer could go to another
caller's request, with a valid checksum. So call ids start from the node's random boot id.

## Who may serve and call

| Option | Verdict |
|---|---|
| The first to register a name owns it | Another user can take the name during a restart, and answer in its place |
| A list of users for each service in the cluster file | Safe only once an operator has written it, and each new service needs a reload on every host |
| **A service is (owner's uid, name); the owner lists the callers** | No configuration, and no user can take another's name. Callers of another user's service must name its uid |

## Request ids

The daemon used to require increasing ids, so the client assigned an id when it wrote a request and mapped it
to the session's. A thread that cancels needs the id at once. Ids now need only be unique among a connection's
unfinished requests, which removed the client's map.
