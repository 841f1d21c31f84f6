# The cipher library and the envelope

## Problem

The busiest host opens 580,000 datagrams a second from 2,000 peers, and one flow of 9.5 Gbit/s is
825,000 datagrams a second on each side. With segmentation offload the kernel's share of a datagram is
a few hundred nanoseconds, so a cipher at 0.7 µs would be the largest cost in the link. Each peer has
its own key, so the size of an expanded key matters too.

## Options

`lab/benchmarks/net/cipher_bench.cc` seals one buffer 200,000 times, under one key or a random one of 2,000.
Nanoseconds per message, range of 3 runs. One process on a shared 32-core AMD EPYC VM with VAES; other
builds were running, and the OpenSSL rows are the noisiest.

| Library | 60 B, 1 key | 60 B, 2,000 | 300 B, 2,000 | 1,439 B, 1 key | 1,439 B, 2,000 | Heap, 2,000 keys |
|---|---|---|---|---|---|---|
| OpenSSL 3.0 EVP, AES-128 | 388-393 | 391-448 | 658-829 | 652-957 | 724-774 | 2.5 MB |
| OpenSSL `CRYPTO_gcm128_*`, AES-128 | 292-300 | 434-703 | 780-863 | 912-972 | 684-1,680 | 3.7 MB |
| libsodium 1.0.18, AES-256 (its only size) | 192-196 | 201-207 | 351-370 | 1,047-1,069 | 1,229-1,235 | 1.0 MB |
| Intel IPsec MB 1.3, AES-128 | 47-49 | 60-70 | 84-93 | 175-177 | 204-218 | 2.2 MB |

- EVP has a fixed cost of over 300 ns a message, whatever the size.
- I expected OpenSSL's low-level GCM to avoid that cost. It does not: the caller must supply the block
  and counter routines, and the public way to reach the AES-NI ones is EVP again.
- libsodium has a low fixed cost but the slowest bulk rate.
- I expected 2,000 keys to hurt IPsec MB, whose key is 1 KB. They cost 10 to 40 ns in this loop. A
  daemon has more in its caches, so this is a lower bound.

## Decision

IPsec MB on x86-64: 3.5 times faster than EVP on full datagrams and 6 times on small ones. It does not
exist for other architectures, where the build uses EVP behind the same class (`src/net/gcm.h`). A
test checks the wire format against OpenSSL, so mixed clusters interoperate.

Its cost is 3.4 MB of file-backed RSS, shared between processes. A test process that loaded a
2,000-host cluster file (13 ms of CPU), opened the link and cached 2,000 keys had 3.3 MB of anonymous
and 8.4 MB of file-backed RSS.

## The envelope

- A key for each (host, boot id) lets the nonce be a plain counter with no state on disk. One cluster-wide
  key would need a persistent counter, which a disk rollback repeats.
- The destination goes into the nonce and the rest of the header into the key derivation. There is no
  associated data to hash, and the destination takes no bytes on the wire.
- An unknown boot id is derived into a spare key, which replaces the peer's key only after the tag
  verifies. Forged traffic therefore costs a derivation but evicts nothing.
