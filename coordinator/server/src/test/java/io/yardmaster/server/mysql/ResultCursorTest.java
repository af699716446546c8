package io.yardmaster.server.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.TextMemory;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultCursorTest {
  @AutoClose private final ThreadEventLoop clock = new ThreadEventLoop("timers");

  @Test
  void sendsRowsOfAnyLengthInSmallBuffers(@TempDir Path directory) {
    Admission admission =
        new Admission(
            Settings.DEFAULTS.with(CoordinatorSettings.DATA_DIRECTORY, directory.toString()),
            new SimpleMeterRegistry(),
            clock);
    EmbeddedChannel expectedChannel = new EmbeddedChannel();
    EmbeddedChannel actualChannel = new EmbeddedChannel();
    try (ResultCursor cursor =
            new ResultCursor(
                admission.getSpillSpace(),
                admission.createPreparedStatementReservation("analyst", 1));
        PacketChannel expected =
            new PacketChannel(expectedChannel, new TextMemory(admission, "analyst"));
        PacketChannel actual =
            new PacketChannel(actualChannel, new TextMemory(admission, "analyst"))) {
      for (int length :
          List.of(32_762, 5, 32_768, 1_000_000, Packet.CONTINUED_LENGTH, 32_769, 1, 7)) {
        byte[] row = new byte[length];
        new Random(length).nextBytes(row);
        cursor.appendRow(Unpooled.wrappedBuffer(row));
        expected.beginPacket().writeBytes(row);
        expected.endPacket();
      }
      expected.flushPackets();

      while (cursor.hasRows()) {
        cursor.sendRows(1, actual);
      }
      actual.flushPackets();

      ByteBuf[] buffers = getWrittenBuffers(actualChannel);
      assertThat(buffers).allMatch(buffer -> buffer.capacity() <= 128 << 10);
      assertThat(Unpooled.wrappedBuffer(buffers))
          .isEqualTo(Unpooled.wrappedBuffer(getWrittenBuffers(expectedChannel)));
    }
  }

  private static ByteBuf[] getWrittenBuffers(EmbeddedChannel channel) {
    return channel.outboundMessages().stream().map(ByteBuf.class::cast).toArray(ByteBuf[]::new);
  }
}
