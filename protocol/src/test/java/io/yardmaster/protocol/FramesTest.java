package io.yardmaster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  private static final Frame FRAME = createWriteFrame();

  @Test
  void writesBigEndianLengthBeforeMessage() throws IOException {
    assertThat(encodeFrame(Frame.newBuilder().setCallId(5).build()))
        .containsExactly(0, 0, 0, 2, 8, 5);
  }

  @Test
  void readsWhatItWrote() throws IOException {
    assertThat(decodeFrame(encodeFrame(FRAME))).isEqualTo(FRAME);
  }

  @ParameterizedTest
  @ValueSource(ints = {Frames.MAX_HELLO_FRAME_BYTES + 1, Integer.MAX_VALUE, -1})
  void refusesOversizedLengthBeforeReadingBody(int length) {
    assertThatThrownBy(() -> decodeFrame(ByteBuffer.allocate(4).putInt(length).array()))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("maxFrameBytes=1024");
  }

  @Test
  void refusesEveryTruncation() throws IOException {
    byte[] bytes = encodeFrame(FRAME);
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> decodeFrame(truncated)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void decodesOrRefusesMutatedFrames() throws IOException {
    Random random = new Random(1);
    int mutationCount = Integer.getInteger("fuzz.iterations", 50_000);
    int refusedCount = 0;
    for (int i = 0; i < mutationCount; i++) {
      byte[] bytes = encodeFrame(FRAME);
      for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      Frame frame;
      try {
        frame = decodeFrame(bytes);
      } catch (IOException refusal) {
        refusedCount++;
        continue;
      }
      assertThat(decodeFrame(encodeFrame(frame))).isEqualTo(frame);
    }
    assertThat(refusedCount).isBetween(1, mutationCount - 1);
  }

  private static Frame createWriteFrame() {
    ColumnBatch.Builder batch =
        ColumnBatch.newBuilder()
            .setRowCount(1)
            .addColumns(ColumnVector.newBuilder().setValues(ByteString.copyFromUtf8("abcd")));
    WriteRowsRequest.Builder write =
        WriteRowsRequest.newBuilder()
            .setTxnId(9)
            .addColumns(Column.newBuilder().setType(DataType.newBuilder().setKind(TypeKind.INT)))
            .addItems(WriteItem.newBuilder().setTabletId(3).setBatch(batch).setLast(true));
    return Frame.newBuilder()
        .setCallId(7)
        .setRequest(Request.newBuilder().setEpoch(2).setWriteRows(write))
        .build();
  }

  private static byte[] encodeFrame(Frame frame) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Frames.writeFrame(output, frame);
    return output.toByteArray();
  }

  private static Frame decodeFrame(byte[] bytes) throws IOException {
    return Frames.readFrame(new ByteArrayInputStream(bytes), Frames.MAX_HELLO_FRAME_BYTES);
  }
}
