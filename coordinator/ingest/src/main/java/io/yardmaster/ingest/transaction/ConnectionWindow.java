package io.yardmaster.ingest.transaction;

import io.yardmaster.rpc.TrafficClass;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the unanswered bytes on one connection to a node, and lets its transactions send in turn.
 * Other requests wait here, where no timeout repeats them and where they can still be discarded.
 * Runs on the event loop.
 */
final class ConnectionWindow {
  /** The nodes' default {@code max_inflight_bytes}, beyond which they stop reading (N3). */
  static final long MAX_BYTES = 16 << 20;

  /** A transaction with items for the node. */
  interface Sender {
    /** Sends one request and returns its size in bytes, or returns 0 if it has none to send. */
    int sendRequest();
  }

  private final TrafficClass trafficClass;
  private final SequencedSet<Sender> waitingSenders = new LinkedHashSet<>();
  private long inFlightBytes;

  ConnectionWindow(TrafficClass trafficClass) {
    this.trafficClass = trafficClass;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Calls {@code sender}, now or later, until it has no more requests. */
  void addSender(Sender sender) {
    waitingSenders.add(sender);
    sendRequests();
  }

  void removeSender(Sender sender) {
    waitingSenders.remove(sender);
  }

  /** Call it once for each request, after its reply or failure. */
  void releaseBytes(int requestBytes) {
    inFlightBytes -= requestBytes;
    sendRequests();
  }

  private void sendRequests() {
    while (inFlightBytes < MAX_BYTES && !waitingSenders.isEmpty()) {
      Sender sender = waitingSenders.removeFirst();
      int requestBytes = sender.sendRequest();
      if (requestBytes > 0) {
        inFlightBytes += requestBytes;
        waitingSenders.add(sender);
      }
    }
  }
}
