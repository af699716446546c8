package io.yardmaster.ingest;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.PartitionVersion;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes one load.
 *
 * @param table from an image behind a read barrier, so that no acknowledged DDL is missed
 * @param resolution null if {@code table} was resolved in the current image
 * @param columns the table column of each input column; the others get their defaults
 * @param partial whether the other columns keep their stored values instead (UNIQUE tables)
 * @param partitionNames the only partitions that rows may go to; empty for all
 * @param targetPartitionIds gives the id of the partition that stores the rows which belong to one
 *     of {@code table}; it may block
 * @param timeZone of CURRENT_TIMESTAMP defaults, and to which times with an offset are converted
 * @param strict whether a value that cannot be converted rejects its row, or becomes NULL
 */
public record LoadRequest(
    Table table,
    @Nullable NameResolution resolution,
    String user,
    String label,
    List<ColumnDefinition> columns,
    boolean partial,
    List<String> partitionNames,
    ToLongFunction<PartitionIndex.Entry> targetPartitionIds,
    ZoneId timeZone,
    boolean strict,
    Duration timeout,
    CommitOptions commitOptions) {
  private static final Pattern LABEL_PATTERN = Pattern.compile("[-_A-Za-z0-9:]{1,128}");

  public LoadRequest {
    checkLabel(label);
  }

  public static void checkLabel(String label) {
    if (!LABEL_PATTERN.matcher(label).matches()) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid label=%s, expected %s".formatted(label, LABEL_PATTERN));
    }
  }

  /** Returns this request for other input columns, which are those of {@code changedTable}. */
  public LoadRequest withColumns(Table changedTable, List<ColumnDefinition> changedColumns) {
    return new LoadRequest(
        changedTable,
        resolution,
        user,
        label,
        List.copyOf(changedColumns),
        partial,
        partitionNames,
        targetPartitionIds,
        timeZone,
        strict,
        timeout,
        commitOptions);
  }

  /** Returns this request for rows that are read from {@code sourceTableIds} in {@code image}. */
  public LoadRequest withSourceTables(Set<Long> sourceTableIds, MetadataImage image) {
    return new LoadRequest(
        table,
        NameResolution.of(table, image, sourceTableIds),
        user,
        label,
        columns,
        partial,
        partitionNames,
        targetPartitionIds,
        timeZone,
        strict,
        timeout,
        commitOptions);
  }

  /** Starts a request for all columns that are not hidden, with a random label. */
  public static Builder builder(Table table, String user) {
    return new Builder(table, user);
  }

  /** Sets the components of a {@link LoadRequest}. */
  public static final class Builder {
    private final Table table;
    private final String user;
    private @Nullable NameResolution resolution;
    private @Nullable String label;
    private @Nullable List<ColumnDefinition> columns;
    private boolean partial;
    private List<String> partitionNames = List.of();
    private ToLongFunction<PartitionIndex.Entry> targetPartitionIds = PartitionIndex.Entry::id;
    private ZoneId timeZone = ZoneOffset.UTC;
    private boolean strict = true;
    private Duration timeout = Duration.ofMinutes(10);
    private boolean twoPhase;
    private Duration minPrecommitTimeout = Duration.ZERO;
    private List<PartitionVersion> readVersions = List.of();

    private Builder(Table table, String user) {
      this.table = table;
      this.user = user;
    }

    /** Sets the image in which the caller resolved the table's name. */
    @CanIgnoreReturnValue
    public Builder setSourceImage(MetadataImage image) {
      resolution = NameResolution.of(table, image);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setLabel(String label) {
      this.label = label;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setColumns(List<ColumnDefinition> columns) {
      this.columns = columns;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setPartial(boolean partial) {
      this.partial = partial;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setPartitionNames(List<String> partitionNames) {
      this.partitionNames = partitionNames;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setTargetPartitionIds(ToLongFunction<PartitionIndex.Entry> targetPartitionIds) {
      this.targetPartitionIds = targetPartitionIds;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setTimeZone(ZoneId timeZone) {
      this.timeZone = timeZone;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setStrict(boolean strict) {
      this.strict = strict;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setTimeout(Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setTwoPhase(boolean twoPhase) {
      this.twoPhase = twoPhase;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setMinPrecommitTimeout(Duration minPrecommitTimeout) {
      this.minPrecommitTimeout = minPrecommitTimeout;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setReadVersions(List<PartitionVersion> readVersions) {
      this.readVersions = readVersions;
      return this;
    }

    public LoadRequest build() {
      return new LoadRequest(
          table,
          resolution,
          user,
          label == null ? UUID.randomUUID().toString() : label,
          columns == null
              ? table.definition().getColumnsList().stream()
                  .filter(column -> !column.getHidden())
                  .toList()
              : columns,
          partial,
          partitionNames,
          targetPartitionIds,
          timeZone,
          strict,
          timeout,
          new CommitOptions(twoPhase, minPrecommitTimeout, readVersions));
    }
  }
}
