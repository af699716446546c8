package io.yardmaster.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  private final IOException failure = new IOException("Fail to create snapshot writer");

  @TempDir Path directory;

  @Test
  void namesAFullDisk() {
    assertThat(DiskSpace.explainFailure(failure, getDirectoryWithUsableBytes(4096)))
        .hasMessageContainingAll(directory + " is full (usableBytes=4096)", "snapshot writer")
        .hasCause(failure);
  }

  @Test
  void keepsAFailureOnADiskWithSpace() {
    assertThat(DiskSpace.explainFailure(failure, getDirectoryWithUsableBytes(1L << 30)))
        .isSameAs(failure);
  }

  private File getDirectoryWithUsableBytes(long usableBytes) {
    return new File(directory.toString()) {
      @Override
      public long getUsableSpace() {
        return usableBytes;
      }
    };
  }
}
