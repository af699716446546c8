package io.yardmaster.resultcache.keyindex;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NativeBufferTest {
  private static final long BUFFER_BYTES = 4 << 20;
  private static final int PAIR_COUNT = 32;

  @Test
  @EnabledOnOs(OS.LINUX)
  void returnsClosedBuffersBetweenOpenOnesToTheOperatingSystem() throws IOException {
    try (ThreadEventLoop loop = new ThreadEventLoop("clock")) {
      Budget budget =
          new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), loop, 2L << 30)
              .getMemory(MemoryShare.KEY_INDEX);
      // Once it has freed a larger block, glibc no longer maps blocks of this size.
      NativeBuffer.tryAllocate(budget, 2 * BUFFER_BYTES).close();
      List<NativeBuffer> firstBuffers = new ArrayList<>();
      List<NativeBuffer> secondBuffers = new ArrayList<>();
      for (int index = 0; index < PAIR_COUNT; index++) {
        firstBuffers.add(allocateResidentBuffer(budget));
        secondBuffers.add(allocateResidentBuffer(budget));
      }
      long residentBytes = readResidentBytes();

      firstBuffers.forEach(NativeBuffer::close);
      long returnedBytes = residentBytes - readResidentBytes();
      secondBuffers.forEach(NativeBuffer::close);

      assertThat(returnedBytes).isGreaterThan(PAIR_COUNT * BUFFER_BYTES / 2);
      assertThat(budget.getUsedAmount()).isZero();
    }
  }

  private static NativeBuffer allocateResidentBuffer(Budget budget) {
    NativeBuffer buffer = NativeBuffer.tryAllocate(budget, BUFFER_BYTES);
    buffer.segment.fill((byte) 1);
    return buffer;
  }

  private static long readResidentBytes() throws IOException {
    String line =
        Iterables.find(
            Files.readAllLines(Path.of("/proc/self/status")), text -> text.startsWith("RssAnon:"));
    return Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10;
  }
}
