# Stopping without a failed query

## Problem

In 0.4.0, `StopServing` discarded the replies of running handlers, a draining host went on serving, and a
daemon's stop ended its clients' gathers. Draining and restarting an aggregator's daemon failed 130 queries at
100 a second.

## A service

The client retires its registration, so the node sends further calls to the service's other processes or
refuses them, which makes the lead fail over at once. The client still runs the calls that were already
delivered. Refusing those too would be simpler, but fails a shard whose only replica is being replaced by a
second process on the same host. The registration ends after the last answer or cancellation.

An answer is not safe when the handler returns: a large one can still be in the client's buffer, and closing the
client dropped it. So the stop also waits until the socket has taken every byte.

The destructor drains too. An explicit `Drain` method would have kept the old behaviour, but then the ordinary
way to exit would be the one that fails queries. The price is a wait of up to 10 s in a program that destroys its
client while it holds an unanswered request. Three tests did that.

## A node

The first plan was that a draining node holds its clients' new gathers until it has restarted. That cannot meet
the target: an operator's `drain` precedes the restart by seconds, and a query has 100 ms. It also deadlocks a
middle tier, whose running calls need nested gathers. A gather leaves nothing on its lead, so a draining node now
goes on leading them, and only the signal starts the handover:

1. The node refuses new calls, and finishes the others and their replies. It still starts gathers.
2. It finishes its running gathers. A new one starts only if its deadline precedes that of a running one, so that
   it cannot prolong the stop. Without that exception, one gather of 60 s would hold up every query of the host.
3. It tells its clients that the stop is planned, and exits. They send the gathers that have no result to the
   next incarnation.

The node never answers the gathers that it skips. One notice at the end covers them, those still unread in the
socket, and those that start later. Waiting after every disconnection would need no notice, but a crashed daemon
would then cost each caller its whole timeout.

A client's reconnection delay doubles up to 40 ms, which could take nearly half of a query's timeout. After the
notice it grows by 50 µs an attempt instead.

## Results

[earlier-figures.md](earlier-figures.md#rolling-restarts) has the figures of
`rolling_restart_bench`. Its first run, with these stops but with the replica choice and the FIFO queues of 0.4.0,
had 339 failures in 6,677 gathers, 100 of them before any restart: the leads herded onto some replicas and shed load
at half of the capacity. With replicas that take turns, the same run had none. So the two changes were not measured
apart, and the benchmark was not run on 0.4.0.
