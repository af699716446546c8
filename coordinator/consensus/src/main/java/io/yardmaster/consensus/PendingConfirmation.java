package io.yardmaster.consensus;

/**
 * A leader's open question whether the journal has lost entries that no member knows of, as when a
 * majority of the voters reboot with old disks. No read barrier passes until it is confirmed.
 */
public interface PendingConfirmation {
  /** Nothing outside the journal shows a lost entry, or an operator has accepted the loss. */
  void confirmJournal();

  /** Returns whether this process got the order for the forced recovery that began {@code term}. */
  boolean hasRecoveryOrder(long term);

  /** Returns whether a leader has reported a loss, and no forced recovery has followed. */
  boolean hasLossReport();

  /** Makes this leader wait for {@code force-recovery}. {@code evidence} is for the operator. */
  void reportLoss(String evidence);
}
