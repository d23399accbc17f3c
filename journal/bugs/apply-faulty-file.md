# `apply` committed part of a faulty file (A8)

**Found by** the review of `9aeba45`.

**How it showed.** A change had `"rules"` twice, or a brace that closed too early, or a second change after it. `apply` committed the forwarding rule
without the drop rule, and exited with 0. The API refuses all three.

**Cause.** The command line read JSON with protobuf's lenient parser. So did `plan` and `fabric apply`.

**Fix.** They use the API's `JsonReader`, and exit with 1 and its message before they connect. Protobuf's parser did refuse one thing that the API took, a field
given in both its spellings, of which the last won. Now both refuse it.

**Test.** `HitlessTest.aFileThatTheApiWouldRefuseIsNotSent`. The review's script no longer shows the bug.

**Cost.** A file that only protobuf's parser took, such as one with comments or unquoted names, must be mended.

**A second reader** read the other ways in for a file, and ran the review's script again. A network file's reader already refuses a repeated key and a second document.
