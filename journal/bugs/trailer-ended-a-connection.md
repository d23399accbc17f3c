# A long problem ended a gRPC client's connection (TC4)

**Found by** a model that tested release 0.10.0 on real processes, before it was finished.

**How it showed.** The lookup of a commit that waited for 500 switches gave `INTERNAL` to a generated stub, and a watch on the same channel failed too.

**The cause.** The whole problem travels in a trailer, and gRPC's libraries take 8 KiB of those.

**The fix.** `GrpcTransport.fitted` cuts the list of switches, and then the message, to fit. A client that takes more says so in a header. We first read the limit from HTTP/2's settings, but Netty's server drops that setting.

**The tests.** `WideProblemTest`.

**The cost.** The Java client of an earlier release gets about 200 of the switches. The message says how many there are.
