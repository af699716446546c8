package io.yardmaster.benchmark.report;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.testing.NodeProbe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * The least time that a load can take on an idle machine: four durable round trips, for the write,
 * the commit record, the publish and the visibility record.
 */
public record Roofline(double fsyncMs, double roundTripMs, double loadMs) {
  private static final int SAMPLE_COUNT = 500;
  private static final int RECORD_BYTES = 512;

  private interface Operation {
    void run() throws IOException;
  }

  /** Times appends to a preallocated file in {@code directory}, and heartbeats to a node. */
  public static Roofline measure(Path directory, NodeProbe node) {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(directory, "roofline", null),
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      file.write(ByteBuffer.allocate(SAMPLE_COUNT * RECORD_BYTES), 0);
      file.force(true);
      double fsyncMillis =
          measureMedianMillis(
              () -> {
                file.write(ByteBuffer.allocate(RECORD_BYTES));
                file.force(false);
              });
      double roundTripMillis = measureMedianMillis(node::fetchNodeInfo);
      return new Roofline(fsyncMillis, roundTripMillis, 4 * (fsyncMillis + roundTripMillis));
    } catch (IOException e) {
      throw new ClusterException("Cannot measure the roofline", e);
    }
  }

  private static double measureMedianMillis(Operation operation) throws IOException {
    long[] nanos = new long[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      long startNanos = System.nanoTime();
      operation.run();
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[SAMPLE_COUNT / 2] / 1e6;
  }
}
