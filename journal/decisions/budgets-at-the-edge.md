# Budgets at the edge: the largest holder makes way
<!-- topic: Overload and recovery -->

A review stopped a controller in four ways, with no token or a viewer's: 412,000 `Ping` calls that never sent a body, 10,050
silent connections, 36 gzipped watches, and 26,000 long polls, which also blocked their own revocation. Every limit that there was
counted all callers together, and refused whoever came last.

## Options

| option | |
|---|---|
| The server library's limits on streams, connections and request time | Not built. They refuse the newcomer too. A low limit on streams also queues a client's pings behind its waiting commits |
| A fixed share for each address and token | Not built. Behind a load balancer the attacker, the admin and the health checks have one address. And one token rightly has thousands of calls waiting in a failover, so a share can't be small |
| A large share, and when the whole is full the largest holder gives way | **Chosen.** One class, `Budget`, does this for connections on all four ports, for calls, and for bytes |

What has no token gives way to its own address's newer calls. A token's calls never push each other out, since
large uploads would then end each other for ever. [The limits](../../docs/overload.md#what-one-caller-may-take) are in one table.

gRPC calls are now framed by `GrpcFront`. The library unpacked a message on the network's threads, before anything could count it.

## Wrong guesses

- **That bounding memory was enough.** With the budgets in place, a viewer kept 15,000 reads open. Nothing ran out, but they all queued for the deciding thread, and shards
  moved. A token now has 128 reads at work. The table has the slowest of another token's commits in 6 s, in seconds. Every call of that token, the admin
  and `/livez` was answered 200, before and after. One run each, with the lab and the attacker on three cores of a shared machine.

  | the flood | budgets alone | with 128 reads at work |
  |---|---|---|
  | none | 0.08 | 0.09 |
  | reads of a tenant | 2.95 | 0.40 |
  | of the cluster | 5.47 | 0.13 |
  | of the activity | 1.55, and the epoch rose twice | 0.20 |
  | of all switches | 0.18 | 1.20 |
  | of one switch | 1.20 | 0.13 |
  | of answers of 1 MB | 0.16 | 0.10, but one `/livez` took 2.37 |
  | watches; `/metrics`; the page; TLS handshakes; an operator's gzip | 0.08 at most | 0.08 at most |
  | forged tokens | 0.67 | 0.04 |

- **That an answer with few rules is small.** A tenant with one rule can have a megabyte of source. Every answer that may be large now waits its turn.
- **That a reset ends only its stream.** The error handler wrote an answer to a stream that had been reset, and the failed write closed the whole connection.
  That was so before, for JSON over HTTP/2. The test of rapid resets found it.
- **That the server bounds what it queues for a client that never reads.** It doesn't, for pongs, refusals or pipelined answers. They now count for their connection.
- **That only callers with no token could use up the open files.** With 2,048 allowed, a viewer's 1,827 connections stopped a controller: its ledger
  could not list a folder. The limits on all connections without a certificate now shrink with the process's limit.
- **That a read is short.** One that waits for a silent switch kept its turn for seconds, and 128 of them held up all of that token's other reads. A turn now ends after a second.

A viewer's watches with `timeoutMs=0` take no turns. With 15,000 open, another token's slowest commit took 1.43 s and the slowest `/livez` 0.98 s, and all were answered 200.

## Not settled: what it costs a flood of commits

`flood` at scale 0.002, 12,600 commits, on three cores of a shared machine. No run had a violation, and in all but one every commit committed. Times are in seconds.

| build | load average | all, p50 | all, p99 | bystanders, p50 |
|---|---|---|---|---|
| before | 73 | 8.0 | 17.8 | 0.5 |
| the commit before the budgets (`325c8c6^`) | 56 | 14.7 | 30.1 | 6.8 |
| the budgets alone (`325c8c6`). **This run failed**: 14 commits timed out | 61 | 15.2 | 26.2 | 8.0 |
| with the budgets (`4f99873`) | 64 | 10.6 | 21.2 | 3.5 |
| the same | 106 | 15.1 | 24.9 | 6.9 |
| the same, but asking for waits of up to 10 s as before | 84 | 15.8 | 28.7 | 3.2 |

The two runs without the budgets differ by more than the budgets could explain, so these runs show no cost, and rule out none. The API now asks for a wait of a second at
most, so clients come back before their turns, and `Throttle` books work for each such return. That can only stretch a wait to the full second. This needs a quiet machine.

## Dependencies

Netty 4.2.7 took five million empty CONTINUATION frames, and 4.2.21 hangs up. Ratis's newest release carries Netty 4.1.136, and the
ledger's port used that copy. Netty has made security releases since, so the port now uses the same Netty as the others. Armeria stays at
1.35.0: the one security fix in its release notes up to 1.41.0 is in a module that isn't used here. MessagePack went from 0.9.10 to 0.9.12, for CVE-2026-21452.
