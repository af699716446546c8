package io.yardmaster.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameOutputTest {
  @Test
  void encodesEverySizeAroundTheEndOfTheFirstBuffer() throws InvalidProtocolBufferException {
    for (int margin = 0; margin < 32; margin++) {
      LimitedAllocator allocator = new LimitedAllocator(2);
      BytesValue message = createMessage(FrameOutput.MAX_BUFFER_BYTES - margin);

      ByteBuf frame = PeerFrame.encode(allocator, 1, "call", message);

      assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
      assertThat(BytesValue.parseFrom(PeerFrame.decode(frame).body().nioBuffer()))
          .isEqualTo(message);
      frame.release();
      assertThat(allocator.buffers).allMatch(buffer -> buffer.refCnt() == 0);
    }
  }

  /** The JVM does not exit when its direct memory is exhausted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void releasesAllBuffersIfAnAllocationFails(int maxBufferCount) {
    LimitedAllocator allocator = new LimitedAllocator(maxBufferCount);
    BytesValue message = createMessage(4 * FrameOutput.MAX_BUFFER_BYTES);

    assertThatThrownBy(() -> PeerFrame.encode(allocator, 1, "call", message))
        .isInstanceOf(OutOfMemoryError.class);

    assertThat(allocator.buffers).hasSize(maxBufferCount).allMatch(buffer -> buffer.refCnt() == 0);
  }

  private static BytesValue createMessage(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    return BytesValue.of(ByteString.copyFrom(bytes));
  }

  private static final class LimitedAllocator extends AbstractByteBufAllocator {
    final List<ByteBuf> buffers = new ArrayList<>();
    private final int maxBufferCount;

    LimitedAllocator(int maxBufferCount) {
      this.maxBufferCount = maxBufferCount;
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      if (buffers.size() == maxBufferCount) {
        throw new OutOfMemoryError("Cannot exceed maxBufferCount=" + maxBufferCount);
      }
      buffers.add(new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity));
      return buffers.getLast();
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }
}
