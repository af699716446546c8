package io.yardmaster.statement.activity;

import com.google.common.base.Ascii;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.statement.proto.TableActivity;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The derived figures of a table that the console, the system tables and the metrics share. */
public final class TableFigures {
  private static final List<LoadPhase> LOAD_PHASES = List.of(LoadPhase.values());

  private TableFigures() {}

  /** Returns nothing for a dropped table. */
  public static Optional<TableName> findName(Catalog catalog, long tableId) {
    return catalog
        .findTable(tableId)
        .map(table -> new TableName(catalog.getDatabaseOf(table).name(), table.name()));
  }

  /** Returns the time since a load last became visible, or null if that is unknown. */
  public static @Nullable Double computeFreshnessSeconds(
      MetadataImage image, Table table, long nowMillis) {
    long updateMillis = Tables.sumStatistics(image, table).updateTimeMillis();
    return updateMillis == 0 ? null : (double) Math.max(0, nowMillis - updateMillis) / 1_000;
  }

  /** Returns the phase in which the successful loads spent the most time, or null without any. */
  public static @Nullable String findLongestPhase(TableActivity table) {
    List<Long> micros = table.getLoadPhaseMicrosList();
    int index = micros.isEmpty() ? -1 : micros.indexOf(Collections.max(micros));
    return index < 0 || index >= LOAD_PHASES.size()
        ? null
        : Ascii.toLowerCase(LOAD_PHASES.get(index).name());
  }

  /** Returns the mean time of a successful load in its longest phase, or null without any. */
  public static @Nullable Double computeLongestPhaseMillis(TableActivity table) {
    return Timings.computeMeanMillis(
        table.getLoadPhaseMicrosList().stream().mapToLong(Long::longValue).max().orElse(0),
        table.getLoads().getCount() - table.getLoads().getFailedCount());
  }
}
