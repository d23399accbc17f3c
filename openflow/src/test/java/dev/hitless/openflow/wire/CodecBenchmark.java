package dev.hitless.openflow.wire;

import static dev.hitless.openflow.wire.OpenflowjAgreementTest.asEntry;
import static dev.hitless.openflow.wire.OpenflowjAgreementTest.ours;
import static dev.hitless.openflow.wire.OpenflowjAgreementTest.theirs;

import dev.hitless.openflow.flow.FlowMod;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.IntConsumer;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;

/** Times one typical rule through the flow codec and through openflowj. Not a test. */
final class CodecBenchmark {
  private static final int REPEATS = 2_000_000;
  private static long keptAlive;

  private CodecBenchmark() {}

  public static void main(String[] args) {
    ByteBuf out = Unpooled.directBuffer(1024);
    ByteBuf in = Unpooled.directBuffer(1024);
    theirs(1).writeTo(in);
    for (int round = 0; round < 3; round++) {
      time("flow-mod out, ours", i -> FlowModCodec.write(out.clear(), 1, FlowMod.add(ours(i))));
      time("flow-mod out, openflowj", i -> theirs(i).writeTo(out.clear()));
      time("dump entry out, ours", i -> FlowStatsCodec.writeEntry(out.clear(), ours(i), 0));
      time("dump entry out, openflowj", i -> asEntry(theirs(i)).writeTo(out.clear()));
      time("flow-mod in, ours", _ -> keep(FlowModCodec.read(in)));
      time("flow-mod in, openflowj", _ -> keep(Messages.parse(in, OFFlowAdd.class)));
    }
    System.out.println(keptAlive);
  }

  private static void keep(Object parsed) {
    keptAlive += System.identityHashCode(parsed) & 1;
  }

  private static void time(String what, IntConsumer once) {
    long start = System.nanoTime();
    for (int i = 0; i < REPEATS; i++) {
      once.accept(i);
    }
    System.out.printf("%-28s %5d ns%n", what, (System.nanoTime() - start) / REPEATS);
  }
}
