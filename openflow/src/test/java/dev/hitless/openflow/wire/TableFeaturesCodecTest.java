package dev.hitless.openflow.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class TableFeaturesCodecTest {
  private static final int TABLES = 64;

  /** Garbage stands for the work, since it doesn't depend on the machine's load. */
  @Test
  void theFieldsAreNotWorkedOutAgainForEachTable() {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ByteBuf reply = Unpooled.buffer(1 << 20);
    TableFeaturesCodec.writeTable(reply, 0, TABLES, 100);

    long before = thread.getCurrentThreadAllocatedBytes();
    for (int table = 1; table < TABLES; table++) {
      TableFeaturesCodec.writeTable(reply, table, TABLES, 100);
    }
    long garbage = thread.getCurrentThreadAllocatedBytes() - before;

    assertThat(garbage).isLessThan(5L * reply.readableBytes());
  }
}
