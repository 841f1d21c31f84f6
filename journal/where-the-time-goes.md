# Where the time of a gather goes on 2,000 hosts

## The question

With three replicas, coflow misses as many gathers as bare UDP on 250 quiet machines, and the target is half. The earlier runs recorded only each gather's outcome, so they cannot say
whether the misses wait for a request, a shard, a reply or their own lead. One machine cannot answer that either: it has no network, no hypervisor that delays single machines, and a fifth of the hosts.
In which phase is the time spent, what do the machines do meanwhile, and why are the last replies last?

## The second question

In the simulator, earlier hedges and requests without relays each remove a third of the misses. But its datagrams cost a lead 8 µs, and a real machine's tunnel takes several times as much.
Which of them gains on machines? The noise changes by the minute, so the eight hosts of each machine run eight variants at once.
