package io.yardmaster.cluster;

import io.yardmaster.metadata.proto.Command;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A position in the linked list of the {@code AlterTable} commands that this coordinator has
 * applied. Entries link only forward, so they are retained only while a reader holds an earlier
 * position. One thread appends; any may read.
 */
public final class ColumnHistory {
  private final long journalIndex;

  /** Null for a snapshot, which may have skipped any commands. */
  private final Command.@Nullable AlterTable command;

  private volatile @Nullable ColumnHistory next;

  ColumnHistory(long journalIndex, Command.@Nullable AlterTable command) {
    this.journalIndex = journalIndex;
    this.command = command;
  }

  /** Returns the new end of the list. */
  ColumnHistory appendEntry(long entryIndex, Command.@Nullable AlterTable entryCommand) {
    ColumnHistory entry = new ColumnHistory(entryIndex, entryCommand);
    next = entry;
    return entry;
  }

  /**
   * Passes the later commands above {@code minJournalIndex} to {@code consumer}, and runs {@code
   * onGap} for each such snapshot. Returns the position from which to continue.
   */
  public ColumnHistory readCommands(
      long minJournalIndex, Consumer<Command.AlterTable> consumer, Runnable onGap) {
    ColumnHistory position = this;
    for (ColumnHistory entry = next; entry != null; entry = entry.next) {
      position = entry;
      if (entry.journalIndex <= minJournalIndex) {
        continue;
      }
      if (entry.command == null) {
        onGap.run();
      } else {
        consumer.accept(entry.command);
      }
    }
    return position;
  }
}
