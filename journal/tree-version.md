# One version for a tree of gathers

## Problem

A root asks aggregators, and each gathers from its part of the shards. While two versions run, the aggregators' nodes choose independently, from directories that can differ. A query that merges hits of both is wrong, and nobody would notice.
The root cannot choose for them, because it does not know which service they will call.

## Options

| Option | Cost | Why not |
|---|---|---|
| The aggregators have versions too, and their choice is inherited | None | It works, and is supported. But every new index would need a deployment of the aggregators |
| The root names the nested service in an option | None | Without the option, versions mix |
| A nested gather asks the root's node for the version | A round trip and two datagrams for each aggregator call, and a new frame with retries | It delays every query for the sake of a rare conflict |
| The siblings draw the same random number | None | They differ while their directories do |
| **The same draw, and each reply says which version it used** | About 12 bytes in an aggregator's reply | Chosen |

Only the last two were built. The root takes the version of the first reply. It discards a reply with another, and repeats that request with the version, which makes the aggregator's node run the handler again. Without that check, the `shards` campaign finds mixed
versions in 12 of 60 seeds. With it, it finds none in 1,500.

## Trees that nobody checks

The first design assumed that every lead checks. The independent check then got `v1` and `v2` in one complete query whose root ran 0.6.0, in 6 of 6 cases. The same held for a nested gather whose parent belonged to another client, for an aggregator of 0.6.0 beside
a new one, and for a sibling that gathered by host.

Refusing such a gather once a second version appears would have turned a deployment into an outage. Instead the tree is restricted to the registrations without a version, which is what its old members use anyway. The parent is now found among all of its user's clients, and a
nested gather by host takes part in the choice. `operations/shard_ids_beside_previous_release.py` has the cases with 0.6.0.

## The draw

All gathers of a tree already share a shedding rank, so the draw needs no new field. But the rank has only a few hundred likely values, and a hash of it would miss a 5% share by about a point. Its plain value would let shedding favor one version.
The fractional part of the rank times the golden ratio avoids both. A share below about 0.4% cannot be met this way. A root that chooses for itself uses a full random number.

## Coverage

A nested gather knows only its own shards. While `v2` comes up, it would choose `v2` as soon as that covers its part, and its siblings would fail. So it chooses among the versions with the most shards, and prefers one that has had them for 1 s, by when its siblings know them too.
Its own shards count first, and the others up to what its siblings probably need, which is its own count for each of them (K1769).

That alone gave every query to a canary with one more shard (U34), and a sibling could not know that another's only replica was dead (U35). No aggregator has the evidence, since only the root hears from all of them.

| Option | Why not |
|---|---|
| Estimate the tree's demand from the fan-out, and draw by weight if it fits | With uneven partitions, a sibling loses a shard that the other version has |
| The root remembers which versions covered all siblings | Each root loses a query whenever the demand or a host changes |
| Each aggregator pings the hosts of the other partitions | The traffic to a host grows with the fleet |
| **A reply says that its draw is provisional, and the lead holds it until its siblings agree** | Chosen, and the only one built |

A reply that some version would not suit overrides the provisional ones, and the gather starts again, once. At first any reply with two suitable versions was provisional, which lost shards to a third in 2 of 5,000 seeds. A handler whose second gather needs the other version runs again likewise.
The costs, only while a service has several versions with a weight: replies of aggregators reach the caller together, at the latest after twice the time of the first or 20 ms more, and a sibling that is later still must follow the others.
While the drawn version lacks a shard, its share of the queries runs twice.

For U34, a version with fewer shards also took part if it had the higher weight or was older, and the lead started again with the widest if a sibling was slow. That was undone. Each repair left another tree that lost a served shard
or missed (K1961, K2000, K2004, K2008, K2009), which is worse than an ignored weight. A nested gather cannot know what later gathers of its tree will need.

## Services without versions

I first wanted a registration without a version to answer for any. Then a gather for an unknown version would succeed, and the first deployment of a version beside such registrations could mix them. So the empty version is an ordinary one, and a process that serves all says so with `*`.
A service that has only the empty version still answers in a tree that has inherited another, since otherwise versions for one service would break the calls to all others.

## A binding for each service

At first a tree carried one version, and the one service for which it was chosen. A gather that used a service without versions left no trace, so a sibling could use that service's first version unnoticed ([K1450](bugs/bug-1450-first-version-mixes-in-tree.md)).
The same gap had other forms: a service that lost its versions, a root by host whose service was called again below it, and a choice of the empty version that the next choice overwrote.

| Option | Cost | Why not |
|---|---|---|
| No exception: every service of a versioned tree needs that version or `*` | None | Giving one service a version would break its calls to all others |
| Each reply lists all services that its tree has used | Unbounded | It must fit the first datagram of a reply, at an MTU of 576 |
| A bounded list, and an error when it is full | 5 bytes for each service in an aggregator's reply | A program of 0.6.0 whose tree calls many services would fail, although it has no versions |
| **A list of 16, and one binding for all other services** | The same | Chosen |

A binding says whether the tree uses a service with its version or without one. Bindings are only ever added, so two subtrees are consistent exactly if their states merge. When the list overflows, its more common binding becomes that of all other services,
and those entries are dropped. That is stricter than the list was, so it can fail a gather, but cannot mix. A tree without versions never notices it.

Requests leave the list out until a reply has contradicted it, so they are no larger than before. Only a call with nested gathers reports.

Where no root compares the siblings, they may not use the exception: below a nested gather that names another version, and where the node does not find the parent.

The `shards` campaign now runs random trees over services that keep changing their versions. If a use without a version is not recorded, all of 60 seeds find a mixed tree. With the bindings, none of 300 does.

## Nested gathers on another node

A node that does not find the parent forbids the choice, but the parent's node did not learn of that gather, and reported nothing ([K1640](bugs/bug-1640-remote-nested-gather-mixes-versions.md)). Only the library sees both nodes.

| Option | Why not |
|---|---|
| Refuse such a gather | Programs of 0.6.0 do this without versions |
| Refuse it if its service has versions | The node's directory can be older than the sibling's |
| The answer carries the bindings that the other node has reported | It is more exact, but a daemon of 0.6.0 reports none, and each report would have to reach the parent before the results do |
| **The answer carries the parent's version with `ForbidChoice`** | Chosen, and the only one built. It binds services that the gather has not called, which can fail a call, but cannot mix |

## The registrations that answer decide

0.7.0 inferred from the directory what a gather would use, in five places. The directory lacks registrations without ids, and can be empty or stale, so three patches each left further cases.
Now `ChooseVersion` only decides whom to ask, and `GatherVersion::AddReply` binds what has answered. A gather that has a replica of a definite version still binds it at its start, so that the other gathers of its call follow.

For a gather by host, the serving node decides whether the service has versions, and says so in one trailing byte. Publishing registrations without ids was the alternative, but the index of 0.7.0 cannot hold them, and the directory can still be loading.

A tree that uses `""` of a service that has versions must do so for the others (K1762). Binding them all at once would fail every query when unversioned aggregators get their first version above shards that have only versions.
So the gathers below prefer `""`, and only those beside a nested gather are bound to it.

With later phases, services without ids and planned restarts, the `shards` campaign fails on 0.7.0 in 44 of 60 seeds, and 116 of the 560 cells of `VersionTableTest` fail.

## Later phases

A phase passes only a name, and `v1` can mean "with `search` at `v1`" (K1764) or "with `search` unversioned" (U10).

| Option | Why not |
|---|---|
| The reported name lists the unversioned services | Programs that compare the name break in the steady state. A plain name would still not tell K1764 from a service without versions |
| The node remembers its reports, and fails an ambiguous phase | All later phases fail for the retention time after a service gains a version, and a restart of the daemon forgets everything |
| **The client remembers its reports, and gives an alias to a tree that contradicts them** | Chosen, and the only one built. It needs no frame |

The costs: for 15 s after a service gains or loses its tree's version, queries report an alias. A caller that always names its version loses the queries that run when a service gains it, and all of them for 15 s when a service loses it.

A root that names a version asks for it of its own tier in any case (K1960). But a tree has one binding for a service, so exempting that tier also exempted the nested gathers of the same service (K2002).

| Option | Why not |
|---|---|
| The first phase reports that nested gathers used the service without a version | A host answers in the same way for `kAnyVersion` there, so two such tiers with one name would always fail |
| The later phase binds only the nested gathers to `""` | Its root's tier could have the version, which mixes within one tree |
| **A root that uses a version leaves its own binding out of its requests, and reports whether a reply has it** | Chosen, and the only one built. It needs no frame |

That report was first a trailing byte of `GatherProgress`, which a library of 0.7.0 rejects (K2063). It is now the padding of a number in that message, so neither the hello nor the request has to say what the library decodes.

## Partial choices

The independent test then lost queries that 0.7.0 completes (K1961, K1963, K1964). In each, one branch had chosen what another could not follow: a narrower version, `""` for all services, or a version that only its own hosts have.
A reply now says how final its choice is, and a more final one overrules it.

| Option | Why not |
|---|---|
| Make no such choice | It undoes U34, K1762 and K1763 |
| Mark the tree, in an entry of its bindings, if a lead above cannot start again | The entry contradicts the default binding of a nested gather on another node |
| **A flag in the request forbids partial choices** | Chosen, and the only one built |

A lead sets the flag below a lead of 0.7.0, after 16 MiB of held replies, and for 15 s after a conflict in the second half of a timeout. The tree then chooses as 0.7.0 does.

Holding replies for a share of the timeout gave nothing to a caller that stops at an earlier deadline of its own, so the wait now follows the first reply. What happens at its end depends on the choice:

| Choice | While a sibling has not replied | Why |
|---|---|---|
| Another version would do, or `""` | The replies are released | Few siblings are unable to follow |
| A host's own version | It waits for three quarters of the timeout | With the flag, one slow host would bring K1763 back |

## Slow siblings

Both rows were wrong for some trees in every query: a slow sibling that needs a version failed (K1963, U35), and a caller that stops early got nothing although every host had the version (K1964).
While a sibling has not replied, the lead has the same inputs whether or not it can follow. A released reply cannot be taken back, so no fixed wait suits both.

The earlier gathers of the service are the only evidence. For 15 s after a conflict that the short wait would have missed, the lead waits for half of the timeout.
The reverse, a short wait after a gather in which all hosts had the version, was undone: the next gather can call other hosts, and then failed (K2190).

## Members of 0.6.0

Nothing in a reply of 0.6.0 tells a leaf from an aggregator, and its requests do not name their root. So each counts as an unversioned use of all services (K1641), which keeps a leaf of 0.6.0 out of a versioned tree.
A registration does not show its library's release, but a nested gather does. So the node that runs one without its parent refuses it if the directory or the answering host has versions (U7).

## What remains

- A sibling that overrules a partial choice after half of the timeout makes one query in 15 s miss.
- A sibling that needs a version fails if it is later than the wait for a reply that has chosen `""`, or a version that a dead host had (U35). That costs each lead one query in 15 s, or every query if the sibling takes over half of the timeout, which leaves no time for a second run.
- A caller that stops early gets no replies that are still held: briefly, or for most of the timeout while the lead expects a conflict.
- A nested gather by host binds `""` at its start, as any gather binds the version that it asks for, even if it then fails. That can fail a later gather of the call, but cannot mix.
- The alias of a version of over 55 characters is truncated, so another client gets `kNotFound` for it.
- A relay of 0.7.0 drops the flag that forbids partial choices, which matters in a tree of three tiers under a root of 0.7.0.
- A later phase is not checked if it uses another client, starts over 15 s later, or concerns a service that a tree of more than 16 has not listed.
- A library of 0.6.0 that nests across nodes can still mix, if the other node runs 0.6.0 or neither its directory nor the answering host knows of the first version yet.
