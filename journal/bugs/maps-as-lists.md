# The HTTP API wrote maps as lists

**Found by** a tester.

**How it showed.** A switch's `links` and `relayed` were objects in `hitless switch show -o json`, and lists of keys and values over HTTP, which protobuf's JSON mapping doesn't read.

**The cause.** `JsonWriter` and `OpenApi` took a map for a repeated field.

**The fix.** Both know maps.

**The test.** `EncodingsTest.aMapIsWrittenAsProtobufsOwnMappingDoes`.

**The cost.** A caller that read `relayed` as a list, as the release before gave it, must change.
