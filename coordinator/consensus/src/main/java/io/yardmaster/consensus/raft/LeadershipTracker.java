package io.yardmaster.consensus.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the library's callbacks into the contract of {@link LeadershipListener}. Thread-safe. */
public final class LeadershipTracker {
  private static final Logger logger = LoggerFactory.getLogger(LeadershipTracker.class);

  private final String ownAddress;
  private final List<LeadershipListener> listeners = new CopyOnWriteArrayList<>();
  private volatile Optional<Leader> leader = Optional.empty();
  private final CountDownLatch appendsEnabled = new CountDownLatch(1);
  private long lastLedTerm;

  public LeadershipTracker(String ownAddress) {
    this.ownAddress = ownAddress;
  }

  public Optional<Leader> getLeader() {
    return leader;
  }

  public boolean isLeading() {
    return leader.filter(current -> current.address().equals(ownAddress)).isPresent();
  }

  public synchronized void addListener(LeadershipListener listener) {
    listeners.add(listener);
    if (leader.isPresent()) {
      announceLeader(listener);
    }
  }

  /**
   * Returns false, and does nothing, if this member has led in {@code term} before. The library
   * resumes a term after a failed transfer, when entries from before may still be unapplied.
   */
  public boolean tryStartLeading(long term) {
    Uninterruptibles.awaitUninterruptibly(appendsEnabled);
    synchronized (this) {
      if (term <= lastLedTerm) {
        return false;
      }
      lastLedTerm = term;
      setLeader(Optional.of(new Leader(ownAddress, term)));
      return true;
    }
  }

  /** Lets leadership be announced. A single voter wins before the journal has finished starting. */
  public void enableAppends() {
    appendsEnabled.countDown();
  }

  synchronized void stopLeading() {
    if (isLeading()) {
      setLeader(Optional.empty());
    }
  }

  public synchronized void setLeader(Optional<Leader> newLeader) {
    if (newLeader.equals(leader)) {
      return;
    }
    logger.info("Journal leader: {}", newLeader.map(Leader::toString).orElse("none"));
    boolean wasLeading = isLeading();
    leader = newLeader;
    for (LeadershipListener listener : listeners) {
      if (wasLeading) {
        listener.onLeaderStop();
      }
      announceLeader(listener);
    }
  }

  private void announceLeader(LeadershipListener listener) {
    if (isLeading()) {
      listener.onLeaderStart(lastLedTerm);
    }
    listener.onLeaderChange(leader);
  }
}
