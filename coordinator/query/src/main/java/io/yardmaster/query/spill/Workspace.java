package io.yardmaster.query.spill;

import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.operator.MemoryReservation;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** The memory and the spill files of one operator. Confined to the query's thread. */
public final class Workspace implements AutoCloseable {
  /** A part of the operator's memory. */
  public final class Allocation {
    private long sizeBytes;

    /** Throws if the query's memory limit does not allow {@code newSizeBytes}. */
    public void resize(long newSizeBytes) {
      memory.resize(allocatedBytes - sizeBytes + newSizeBytes);
      allocatedBytes += newSizeBytes - sizeBytes;
      sizeBytes = newSizeBytes;
    }
  }

  private final MemoryReservation memory;
  private final long bufferBytes;
  private final Supplier<SpillFile> spillFiles;
  private final Runnable cancellationCheck;
  private final Set<SpillFile> openFiles = new HashSet<>();
  private long allocatedBytes;

  public Workspace(
      MemoryReservation memory,
      long bufferBytes,
      Supplier<SpillFile> spillFiles,
      Runnable cancellationCheck) {
    this.memory = memory;
    this.bufferBytes = bufferBytes;
    this.spillFiles = spillFiles;
    this.cancellationCheck = cancellationCheck;
  }

  /** Returns how much one sorter, row store or hash table holds before it spills. */
  public long getBufferBytes() {
    return bufferBytes;
  }

  public Allocation createAllocation() {
    return new Allocation();
  }

  /** Yields to other requests, and throws if the query must stop. */
  public void checkRunning() {
    cancellationCheck.run();
  }

  /** Releases whatever the operator's components have not released. Idempotent. */
  @Override
  public void close() {
    memory.release();
    openFiles.forEach(SpillFile::close);
    openFiles.clear();
  }

  SpillFile createFile() {
    SpillFile file = spillFiles.get();
    openFiles.add(file);
    return file;
  }

  void deleteFile(SpillFile file) {
    openFiles.remove(file);
    file.close();
  }
}
