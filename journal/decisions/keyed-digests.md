# Digests have a key
<!-- topic: The protocol -->

## The problem

A slice's digest was the sum of its entries' SplitMix64 hashes. That hash can be inverted, and a rule has 64 bits that a
tenant chooses freely, so no search was needed to give one harmless rule the hash of any other entries. A review used it on a
running cluster: a tenant deleted an attachment and added such a rule, was answered `COLLECTED`, and went on receiving that
host's packets. No other tenant could claim the attachment, and no survey could see anything wrong.

## Options

| option | |
|---|---|
| Refuse a change whose slice differs from a live one with the same digest | Not built. The ledger doesn't know what a lagging switch holds, and the sums for each shard could still be forged |
| A public hash of 256 bits | Not built. It takes 24 more bytes for each of millions of slices, in every controller and agent, and sums of public hashes can be made to collide |
| **SipHash-2-4 under a secret key** | Chosen. Digests stay 64 bits, and a tenant can only guess, one commit at a time |

Nanoseconds for one hash, the middle of three rounds in a plain loop, on two cores of a machine with a load average of 9:

| | 3 words, as for a stamp and one row | 10 entries | 1,000 entries |
|---|---|---|---|
| The old sum | 8 | 45 | 4,215 |
| Guava, a word at a time | 77 | 365 | 31,812 |
| **Guava, from one array of bytes** | 85 | 220 | 20,172 |
| SipHash written by hand over the words | 28 | 170 | 14,715 |

Guava's is five times as slow as the old sum, which comes to 0.8 s of CPU for 40 million rules. Our own would save a quarter of that,
which is not worth owning a cipher for. Neither loser was ever in the sources.

## Where the key lives

The first record of the ledger has the cluster's key, so backups have it too. Each switch gets a key derived from that one, with each
survey: whoever takes one switch learns nothing about another's digests. No answer of the API has a key or a digest.

An agent reads its tables before any controller has spoken, so it has no key then. But each row's cookie has half of its slice's
digest, by which a successor notices what its predecessor wrote meanwhile. With a public hash there, a tenant could have hidden a
change from an agent that was being upgraded. So the cookie is keyed too, is read back as it was written, and is verified at the
slice's next write.

**A wrong guess:** that the cookie needed no verifying at all. Without it, a slice that lost a rule while no agent ran passed for a
whole one with other contents. The survey still found it, but its repair was not counted as one, and a test said so.

## The agent's fingerprints

An agent skips decoding a tenant's entries if the sum of their fingerprints is as it was. That hash was public too, so a tenant could
have chosen rules whose loss or return by a foreign write went unmended. A secret starting value would not have been enough: three
bits of one word and two of the next cancelled whatever came before, as `FlowDumpTest` shows. It is now SipHash, under a key of the process's own.
That takes 190 to 340 ns for an entry, against 32 to 45 (three rounds each, at a load average of 55). By arithmetic, re-reading 40 million rules
every five minutes then takes under a twentieth of a core in all.

## The check

The simulation's tenants forge rules against the old sum (`Forgery`), and `digest-without-a-key` plants that sum again. It was caught by 48 of 200
seeds. No test can show that SipHash is strong; one shows that it is SipHash.
