package io.yardmaster.admission;

import io.yardmaster.admission.RejectedException.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of a budget that one request holds. It never waits. Used by one thread at a time. */
public final class Reservation {
  private final Budget budget;
  private final List<FairShare.Owner> owners;
  private long heldBytes;

  /** The budget's limit is exact; concurrent requests can take an owner past its fair share. */
  public Reservation(Budget budget, FairShare.Owner... owners) {
    this.budget = budget;
    this.owners = List.of(owners);
  }

  /** Raises the reservation to at least {@code totalBytes}, or throws {@link RejectedException}. */
  public void growTo(long totalBytes) {
    growTo(totalBytes, 0);
  }

  /** Like {@link #growTo(long)}, but leaves {@code headroomBytes} free for more urgent requests. */
  public void growTo(long totalBytes, long headroomBytes) {
    if (tryGrowTo(totalBytes, headroomBytes)) {
      return;
    }
    long addedBytes = totalBytes - heldBytes;
    long remainingBytes = budget.getFreeAmount() - addedBytes;
    FairShare.Owner owner = findOwnerAboveShare(remainingBytes);
    throw remainingBytes < headroomBytes || owner == null
        ? budget.rejectAmount(addedBytes + headroomBytes)
        : budget.reject(
            Reason.FAIR_SHARE,
            "%s holds %d bytes and requested=%d more"
                .formatted(owner.name, owner.heldAmount.get(), addedBytes));
  }

  /** Like {@link #growTo(long, long)}, but returns false instead of throwing. */
  public boolean tryGrowTo(long totalBytes, long headroomBytes) {
    long addedBytes = totalBytes - heldBytes;
    if (addedBytes <= 0) {
      return true;
    }
    long remainingBytes = budget.getFreeAmount() - addedBytes;
    if (remainingBytes < headroomBytes
        || findOwnerAboveShare(remainingBytes) != null
        || !budget.tryReserve(addedBytes)) {
      return false;
    }
    addHeldBytes(addedBytes);
    return true;
  }

  /** Like {@link #growTo(long)}, but ignores all limits. Only for a budget without a parent. */
  public void forceGrowTo(long totalBytes) {
    if (totalBytes > heldBytes) {
      budget.forceReserve(totalBytes - heldBytes);
      addHeldBytes(totalBytes - heldBytes);
    }
  }

  /** Lowers the reservation to at most {@code totalBytes}. */
  public void shrinkTo(long totalBytes) {
    if (totalBytes < heldBytes) {
      budget.release(heldBytes - totalBytes);
      addHeldBytes(totalBytes - heldBytes);
    }
  }

  /** Two threads may call it at once, after the last other change. */
  public synchronized void release() {
    shrinkTo(0);
  }

  private FairShare.@Nullable Owner findOwnerAboveShare(long remainingBytes) {
    for (FairShare.Owner owner : owners) {
      if (owner.heldAmount.get() > owner.multipleOfFreeAmount * remainingBytes) {
        return owner;
      }
    }
    return null;
  }

  private void addHeldBytes(long byteCount) {
    heldBytes += byteCount;
    owners.forEach(owner -> owner.heldAmount.addAndGet(byteCount));
  }
}
