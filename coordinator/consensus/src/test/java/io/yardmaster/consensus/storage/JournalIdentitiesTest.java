package io.yardmaster.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.consensus.proto.JournalDescriptor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalIdentitiesTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "lagging member, '', 5, 99, 90, false",
    "deposed leader with a longer tail, '', 4, 200, 90, false",
    "deposed leader with its own identity entry, other, 4, 200, 90, false",
    "later term without the entry, '', 6, 10, 0, true",
    "snapshot beyond the entry, '', 4, 200, 100, true"
  })
  void conflictsOnlyWithLogThatHasPassedIdentityEntry(
      String description, String id, long term, long index, long snapshotIndex, boolean expected) {
    JournalDescriptor.Builder own = JournalDescriptor.newBuilder().setIdentityCommitted(true);
    own.getIdentityBuilder().setId("own").setPosition(LogPositions.of(5, 100));
    JournalDescriptor.Builder other =
        JournalDescriptor.newBuilder()
            .setLastLog(LogPositions.of(term, index))
            .setSnapshotIndex(snapshotIndex);
    other.getIdentityBuilder().setId(id);

    assertThat(JournalIdentities.areInConflict(own.build(), other.build()))
        .as(description)
        .isEqualTo(expected);
  }
}
