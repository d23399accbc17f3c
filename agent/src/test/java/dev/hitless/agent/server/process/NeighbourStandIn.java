package dev.hitless.agent.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * The decisions of hitless-answer-neighbours, on the tables of the Open vSwitch in that folder. Its
 * sockets need the kernel datapath, and audit/kernel tests those.
 */
record NeighbourStandIn(Path folder) {
  private static final String PROGRAM =
      """
      import runpy, sys
      script = runpy.run_path("../packaging/bin/hitless-answer-neighbours")
      assert script["is_served"]("br0")
      entries = script["entries_by_interface"]("br0").get(int(sys.argv[1]), {})
      print(script["answer"](entries, bytes.fromhex(sys.argv[2])).hex(), end="")
      """;

  /** Empty if the frame is ignored on the interface with that OpenFlow number. */
  byte[] answer(int number, byte[] frame) throws IOException {
    var python =
        new ProcessBuilder(
            "python3", "-B", "-c", PROGRAM, "" + number, HexFormat.of().formatHex(frame));
    python.environment().put("OVS_RUNDIR", folder.toString());
    Process process = python.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(output).matches("\\p{XDigit}*");
    return HexFormat.of().parseHex(output);
  }
}
