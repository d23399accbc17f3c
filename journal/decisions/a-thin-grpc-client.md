# The agent speaks gRPC without gRPC's client
<!-- topic: Speed -->

## The problem

In full-size `cloud` the agents took 13 to 17 of 32 cores once they had been replaced, or about 6 ms a second each. An agent wakes eleven times a second, so a wake-up cost half a millisecond.
We took that for system calls. But a profile with the kernel's frames put only 11% in the kernel. The rest was Java with no hot spot, and its leading frames were the stubs of virtual calls, which is where a cold cache shows.
So an agent pays for each line of code that a message passes, and not for what the code computes. A message passed gRPC's call, stream, framer, write queue and executor, and Netty's HTTP/2 connection, encoder and flow controller. With TLS and the socket that was 36% of the agents' time, and the writes themselves were 10%.

## The options

Four processes of 48 agents took over a quarter each of one running lab, `lab generate cloud --scale 0.08 --tenant-share 0.15 --rate 20`, and were measured during the same 20 s. The machine was crowded, and the four quarters differ by up to a tenth in their writes.
The figures are ms of the agents' threads for each agent and second, beside that of 0.10.0 in the same run.

| option | measured | verdict |
|---|---|---|
| Frames in place of gRPC | [Earlier](one-thread-for-an-agent.md#the-whole-fabric-and-frames-in-place-of-grpc) | It needs a second protocol for upgrades, and HTTP/2's streams again for relays |
| The quick compiler inlines more (`C1InlineStackLimit=40`, `C1MaxInlineSize=50`) | 4.46 against 4.70, and 3.49 against 3.63 | Within the noise, and a start took a tenth more CPU |
| Netty's pooled allocator; no compact headers | 3.67 against 3.75; 3.49 against 3.63 | Within the noise |
| The optimising compiler | Not tried | [It slows a takeover](agent-upgrade-refusals.md) |
| **The same bytes on the wire, from a client that has only what the stream needs** | 3.75 against 4.70, 3.53 against 4.38, 3.96 against 4.61, and 3.97 against 4.32 | Chosen. It saves 8 to 20%, and 15% on average |

`GrpcConnection` and `GrpcCall` keep the windows, the length before each message and the status. Netty still does TLS, and reads and checks HTTP/2's frames and headers.
Controllers and hubs keep gRPC's server, so every release can talk to every other, and `GrpcCallTest` runs the client against that server. Hubs dial with the same code.

## The cost

There are 650 lines of ours where there was a library, and they read what a stolen controller sends. So a message, a window and the acknowledgements that wait all have bounds.
A call that isn't read no longer holds up the others on its connection, since only its own window fills. A stream beyond the server's limit for a connection is refused and tried again, where gRPC queued it.
