package io.yardmaster.admission;

import io.yardmaster.common.Futures;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the text and tokens of one connection's current command. Used by one thread at a
 * time.
 */
public final class TextMemory implements AutoCloseable {
  private static final int MAX_UNRESERVED_LENGTH = 16 << 10;

  /** The heap that tokens and syntax trees take for each byte of a long INSERT. */
  private static final int HEAP_BYTES_PER_COMMAND_BYTE = 64;

  /** A query's packet, its text, the lexer's copy, and the literals in its plan. */
  private static final int HEAP_BYTES_PER_QUERY_BYTE = 8;

  /** A token, and the expression of a plan that it becomes. */
  private static final int HEAP_BYTES_PER_QUERY_TOKEN = 192;

  private final Admission admission;
  private String user;
  private @Nullable Permit permit;
  private @Nullable UnreadMemory unreadMemory;
  private long queryBytes;

  public TextMemory(Admission admission, String user) {
    this.admission = admission;
    this.user = user;
  }

  /** Names the user whose fair share the later commands count in. */
  public void setUser(String newUser) {
    user = newUser;
  }

  public static boolean needsReservation(long length) {
    return length > MAX_UNRESERVED_LENGTH;
  }

  /** Releases the previous command's memory, and waits until a text of {@code length} fits. */
  public void reserveText(long length) {
    close();
    if (needsReservation(length)) {
      permit =
          admission
              .getQueue(ResourceGroup.STATEMENT_TEXT)
              .requestPermit(user, length * HEAP_BYTES_PER_COMMAND_BYTE);
      Futures.await(permit.getGrant());
    }
  }

  public boolean isReserved() {
    return permit != null;
  }

  /** Declares that only queries remain to run, whose syntax trees have their own reservation. */
  public void shrinkToQuery(long length, long tokenCount) {
    if (permit != null) {
      queryBytes = length * HEAP_BYTES_PER_QUERY_BYTE + tokenCount * HEAP_BYTES_PER_QUERY_TOKEN;
      permit.shrinkTo(queryBytes);
    }
  }

  /**
   * Moves a query's memory to {@link MemoryShare#UNREAD_RESULTS}, so that its client cannot delay
   * other statements, or throws {@link RejectedException}.
   */
  public void beginResult() {
    if (permit != null && queryBytes > 0) {
      unreadMemory = new UnreadMemory(admission, user);
      // Like a permit, it is capped, so that a query that is alone always fits.
      unreadMemory.growTo(
          Math.min(queryBytes, admission.getMemory(MemoryShare.UNREAD_RESULTS).getLimit() / 2));
      permit.close();
      permit = null;
    }
  }

  /** Releases the current command's memory. Idempotent. */
  @Override
  public void close() {
    queryBytes = 0;
    if (permit != null) {
      permit.close();
      permit = null;
    }
    if (unreadMemory != null) {
      unreadMemory.release();
      unreadMemory = null;
    }
  }
}
