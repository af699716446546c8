package io.yardmaster.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.consensus.proto.JournalDescriptor;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.proto.MemberState;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells journals apart, whose terms and indexes are not comparable. The first identity entry of a
 * log names its journal; the state machine does not see it.
 */
public final class JournalIdentities {
  /** No protobuf message starts with a zero byte. */
  private static final String PREFIX = "\0journal-id:";

  private static final ByteBuffer PREFIX_BYTES = ByteBuffer.wrap(PREFIX.getBytes(UTF_8));

  private JournalIdentities() {}

  public static ByteBuffer createEntry() {
    return ByteBuffer.wrap((PREFIX + UUID.randomUUID()).getBytes(UTF_8));
  }

  /** Returns the identity in an entry's {@code data}, whose position does not move. */
  public static Optional<JournalIdentity> parseEntry(
      long term, long index, @Nullable ByteBuffer data) {
    if (data == null || data.mismatch(PREFIX_BYTES) != PREFIX.length()) {
      return Optional.empty();
    }
    return Optional.of(
        JournalIdentity.newBuilder()
            .setId(UTF_8.decode(data.slice()).toString().substring(PREFIX.length()))
            .setPosition(LogPositions.of(term, index))
            .build());
  }

  /** Returns whether two members hold different journals. One that only lags does not. */
  public static boolean areInConflict(JournalDescriptor first, JournalDescriptor second) {
    return excludesJournal(first, second) || excludesJournal(second, first);
  }

  public static boolean areInConflict(MemberState first, MemberState second) {
    return areInConflict(getDescriptor(first), getDescriptor(second));
  }

  /** An earlier release sends no descriptor, but has always sent its last position. */
  private static JournalDescriptor getDescriptor(MemberState state) {
    return state.hasJournal()
        ? state.getJournal()
        : JournalDescriptor.newBuilder().setLastLog(state.getLastLog()).build();
  }

  private static boolean excludesJournal(JournalDescriptor own, JournalDescriptor other) {
    JournalIdentity identity = own.getIdentity();
    return own.getIdentityCommitted()
        && !identity.equals(other.getIdentity())
        && (other.getIdentityCommitted()
            || !LogPositions.isBehind(other.getLastLog(), identity.getPosition())
            || other.getSnapshotIndex() >= identity.getPosition().getIndex());
  }
}
