# U20: After a drain of every host, one absent host makes the others need `coflow recover`

Status: open
Severity: hang

**Found by** a review of `operations/drained_cluster_depends_on_one_host`, which accepts the remedy.

**Symptom** All hosts are drained in turn, and stopped. If one of the last two does not start again, the others lack their quorums until it does, or until `coflow recover`.

**Why no fix is possible** A finished drain promises that the host's disk can be destroyed, so no set may still need it. The drains of a cluster that shrinks to two hosts are the same, step by step, and leave every set on those two.
A restarted host cannot vote for a set that it has left, because that set may have committed changes since. To stop a whole cluster, stop it without a drain.

**Tests** `KnownLossTest.DrainedClusterRestartsWithoutOneHost` is expected to fail.
