package io.yardmaster.storagenode.log;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOError;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The open files of the log, and the leases that delay their removal. Thread-safe. */
public final class SegmentSet implements Closeable {
  /** Keeps every segment readable that existed when it was acquired. */
  public final class Lease implements AutoCloseable {
    private final long sequence;

    private Lease(long sequence) {
      this.sequence = sequence;
    }

    @Override
    public void close() {
      synchronized (leases) {
        leases.remove(this);
      }
    }
  }

  private final DataDirectory directory;
  private final Map<Integer, Segment> segments = new ConcurrentHashMap<>();

  /** For each deleted segment that is still open, the first lease that cannot refer to it. */
  private final Map<Integer, Long> deletionSequences = new ConcurrentHashMap<>();

  /** Oldest first. Its monitor also guards {@link #nextLeaseSequence}. */
  private final LinkedHashSet<Lease> leases = new LinkedHashSet<>();

  private long nextLeaseSequence;
  private final AtomicLong sizeBytes = new AtomicLong();

  SegmentSet(DataDirectory directory) throws IOException {
    this.directory = directory;
    for (int segmentId : directory.listSegmentIds()) {
      sizeBytes.addAndGet(openSegment(segmentId).getSizeBytes());
    }
  }

  /** Returns a lease. Acquire it before reading the state that gives the addresses to read. */
  public Lease acquireLease() {
    synchronized (leases) {
      Lease lease = new Lease(nextLeaseSequence++);
      leases.add(lease);
      return lease;
    }
  }

  /** Returns synced bytes, unchecked. Throws {@link DamagedDataException} if they are missing. */
  public byte[] readBytes(long address, int length) {
    return readBytes(address, length, new byte[length]);
  }

  /**
   * Like {@link #readBytes(long, int)}, but fills and returns {@code buffer} if it is long enough.
   */
  public byte[] readBytes(long address, int length, byte[] buffer) {
    Segment segment = segments.get(LogAddress.getSegmentId(address));
    if (segment == null) {
      throw new DamagedDataException("No file holds " + LogAddress.format(address));
    }
    try {
      byte[] target =
          length <= buffer.length ? buffer : new byte[Math.max(length, buffer.length * 5 / 4)];
      segment.read(LogAddress.getOffset(address), target, length);
      return target;
    } catch (ClosedChannelException e) {
      throw new IOError(e); // The data is intact, so no replica may be marked corrupt.
    } catch (IOException e) {
      throw new DamagedDataException("Cannot read " + LogAddress.format(address), e);
    }
  }

  public long getSizeBytes() {
    return sizeBytes.get();
  }

  /** Returns the sizes, by id, of the undeleted segments below {@code endSegmentId}. */
  public Map<Integer, Long> getSegmentSizes(int endSegmentId) {
    Map<Integer, Long> sizes = new TreeMap<>();
    segments.forEach(
        (segmentId, segment) -> {
          if (segmentId < endSegmentId && !deletionSequences.containsKey(segmentId)) {
            sizes.put(segmentId, segment.getSizeBytes());
          }
        });
    return sizes;
  }

  /** Deletes a segment that the checkpoint does not refer to. Existing leases can still read it. */
  public void deleteSegment(int segmentId) throws IOException {
    Files.deleteIfExists(directory.getSegmentPath(segmentId));
    synchronized (leases) {
      deletionSequences.put(segmentId, nextLeaseSequence);
    }
  }

  /** Frees the space of the deleted segments that no lease can read any more. */
  public void closeDeletedSegments() throws IOException {
    long oldestSequence;
    synchronized (leases) {
      oldestSequence = leases.isEmpty() ? nextLeaseSequence : leases.getFirst().sequence;
    }
    for (Map.Entry<Integer, Long> deletion : Map.copyOf(deletionSequences).entrySet()) {
      if (deletion.getValue() <= oldestSequence) {
        Segment segment = requireNonNull(segments.remove(deletion.getKey()));
        deletionSequences.remove(deletion.getKey());
        sizeBytes.addAndGet(-segment.getSizeBytes());
        segment.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }

  Segment getOrCreateSegment(int segmentId) throws IOException {
    Segment segment = segments.get(segmentId);
    if (segment == null) {
      segment = openSegment(segmentId);
      directory.sync();
    }
    return segment;
  }

  void syncSegment(Segment segment, long endOffset) throws IOException {
    long previousBytes = segment.getSizeBytes();
    segment.sync(endOffset);
    sizeBytes.addAndGet(segment.getSizeBytes() - previousBytes);
  }

  private Segment openSegment(int segmentId) throws IOException {
    Segment segment = new Segment(directory.getSegmentPath(segmentId));
    segments.put(segmentId, segment);
    return segment;
  }
}
