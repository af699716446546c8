package io.yardmaster.server.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireFormatTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 9, 10, -1, -10, 1_000_000_007, Long.MAX_VALUE, Long.MIN_VALUE})
  void writesIntegerAsLengthEncodedText(long value) {
    ByteBuf output = Unpooled.buffer(1);

    WireFormat.writeIntegerText(output, value);

    assertThat(WireFormat.readLengthEncoded(output).toString(StandardCharsets.UTF_8))
        .isEqualTo(Long.toString(value));
    assertThat(output.isReadable()).isFalse();
  }
}
