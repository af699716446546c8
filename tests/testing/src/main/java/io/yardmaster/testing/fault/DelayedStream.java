package io.yardmaster.testing.fault;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;

/** Copies one direction of a connection, holding each chunk until the current delay has passed. */
final class DelayedStream {
  private static final int CHUNK_BYTES = 32 * 1024;
  private static final int MAX_CHUNK_COUNT = 1024;
  private static final long RECHECK_NANOS = Duration.ofMillis(20).toNanos();

  /** A chunk without bytes marks the end of the stream, which is delayed like any other. */
  private record Chunk(byte[] bytes, long arrivalNanos) {}

  private final Socket source;
  private final Socket destination;
  private final LongSupplier delayNanos;
  private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>(MAX_CHUNK_COUNT);

  DelayedStream(Socket source, Socket destination, LongSupplier delayNanos) {
    this.source = source;
    this.destination = destination;
    this.delayNanos = delayNanos;
  }

  /** Returns a future that completes when the stream has ended or the destination has closed. */
  CompletableFuture<Void> start(ExecutorService threads) {
    Future<?> reader = threads.submit(this::readChunks);
    return CompletableFuture.runAsync(this::writeChunks, threads)
        .whenComplete((_, _) -> reader.cancel(true));
  }

  private void readChunks() {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      int length;
      do {
        length = readBytes(buffer);
        chunks.put(new Chunk(Arrays.copyOf(buffer, length), System.nanoTime()));
      } while (length > 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns 0 if the source was closed or reset. */
  private int readBytes(byte[] buffer) {
    try {
      return Math.max(0, source.getInputStream().read(buffer));
    } catch (IOException e) {
      return 0;
    }
  }

  private void writeChunks() {
    try {
      destination.setTcpNoDelay(true);
      Chunk chunk;
      do {
        chunk = chunks.take();
        waitForDelay(chunk);
        destination.getOutputStream().write(chunk.bytes());
      } while (chunk.bytes().length > 0);
    } catch (IOException | InterruptedException e) {
      // The destination or the network was closed, which ends the connection.
    }
  }

  private void waitForDelay(Chunk chunk) throws InterruptedException {
    while (true) {
      long remainingNanos = chunk.arrivalNanos() + delayNanos.getAsLong() - System.nanoTime();
      if (remainingNanos <= 0) {
        return;
      }
      Thread.sleep(Duration.ofNanos(Math.min(remainingNanos, RECHECK_NANOS)));
    }
  }
}
