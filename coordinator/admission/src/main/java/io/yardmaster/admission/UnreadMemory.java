package io.yardmaster.admission;

/**
 * Memory of a query, outside its operators, that stays reserved for as long as its client takes to
 * read. It never waits. Used by one thread at a time.
 */
public final class UnreadMemory {
  private final Reservation usage;
  private final Reservation unreadResult;

  public UnreadMemory(Admission admission, String user) {
    usage = new Reservation(admission.getMemory(MemoryShare.QUERIES));
    unreadResult = admission.createUnreadResultReservation(user);
  }

  /** Raises the reservation to at least {@code totalBytes}, or throws {@link RejectedException}. */
  public void growTo(long totalBytes) {
    unreadResult.growTo(totalBytes);
    usage.growTo(totalBytes);
  }

  public void release() {
    usage.release();
    unreadResult.release();
  }
}
