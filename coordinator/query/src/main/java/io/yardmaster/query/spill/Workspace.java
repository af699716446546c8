package io.yardmaster.query.spill;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.operator.MemoryReservation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The memory, the spill files and the worker threads of one operator. Confined to one thread; each
 * worker has a workspace of its own that shares the operator's memory.
 */
public final class Workspace implements AutoCloseable {
  /** A part of the operator's memory. It may be handed to another thread. */
  public final class Allocation {
    private long sizeBytes;

    /** Throws if the query's memory limit does not allow {@code newSizeBytes}. */
    public void resize(long newSizeBytes) {
      memory.addBytes(newSizeBytes - sizeBytes);
      sizeBytes = newSizeBytes;
    }
  }

  private static final class SharedMemory {
    private final MemoryReservation reservation;
    private long allocatedBytes;

    SharedMemory(MemoryReservation reservation) {
      this.reservation = reservation;
    }

    synchronized void addBytes(long byteCount) {
      reservation.resize(allocatedBytes + byteCount);
      allocatedBytes += byteCount;
    }

    synchronized void release() {
      reservation.release();
    }
  }

  private final SharedMemory memory;
  private final WorkspaceContext context;
  private final long bufferBytes;
  private final Runnable cancellationCheck;
  private final Set<SpillFile> openFiles = new HashSet<>();
  private final List<Thread> workers = new ArrayList<>();

  public Workspace(MemoryReservation memory, WorkspaceContext context) {
    this(new SharedMemory(memory), context, context.bufferBytes(), context.cancellationCheck());
  }

  private Workspace(
      SharedMemory memory, WorkspaceContext context, long bufferBytes, Runnable cancellationCheck) {
    this.memory = memory;
    this.context = context;
    this.bufferBytes = bufferBytes;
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

  /** Stops the workers, and releases whatever the operator's components have not. Idempotent. */
  @Override
  public void close() {
    workers.forEach(Thread::interrupt);
    workers.forEach(Uninterruptibles::joinUninterruptibly);
    memory.release();
    deleteFiles();
  }

  /** Starts all {@code tasks}, which divide the buffer among them, if enough threads are free. */
  boolean tryStartWorkers(List<Consumer<Workspace>> tasks) {
    long workerBufferBytes = bufferBytes / tasks.size();
    List<Consumer<Runnable>> workerTasks = new ArrayList<>();
    for (Consumer<Workspace> task : tasks) {
      workerTasks.add(
          check -> new Workspace(memory, context, workerBufferBytes, check).runTask(task));
    }
    return workers.addAll(context.workerStarter().apply(workerTasks));
  }

  SpillFile createFile() {
    SpillFile file = context.spillFiles().get();
    openFiles.add(file);
    return file;
  }

  void deleteFile(SpillFile file) {
    openFiles.remove(file);
    file.close();
  }

  private void runTask(Consumer<Workspace> task) {
    try {
      task.accept(this);
    } finally {
      deleteFiles();
    }
  }

  private void deleteFiles() {
    openFiles.forEach(SpillFile::close);
    openFiles.clear();
  }
}
