# K2163: A joiner cannot use a seed whose name has only IPv6 addresses

Status: fixed
Severity: other

**Found by** reading the manual, which told the user to pass `--bind-address ::`.

**Symptom.** The join fails, because the name does not resolve.

**Cause.** The default socket is one of IPv4, and names are looked up in the socket's family.

**Fix.** If no seed has an IPv4 address, and no bind address is given, the joiner asks again from an IPv6 socket.

**Tests.** Script: `field/ipv6_seed_name_blocks_join`. CI has no test, because it needs an `/etc/hosts` of its own.
