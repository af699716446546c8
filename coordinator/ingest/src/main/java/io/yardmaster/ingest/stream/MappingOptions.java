package io.yardmaster.ingest.stream;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The headers that say how input fields become table columns.
 *
 * @param columns empty if the fields are the table's columns
 * @param hiddenColumns fields that follow the table's columns
 * @param deleteCondition SQL that tells which rows delete their key
 * @param sequenceField supplies the table's sequence column
 */
record MappingOptions(
    List<ColumnItem> columns,
    List<String> hiddenColumns,
    Optional<String> whereCondition,
    Optional<String> deleteCondition,
    Optional<String> sequenceField,
    boolean partial) {

  /** Parsing and binding take about a thousand times the text, which admission does not count. */
  private static final int MAX_EXPRESSION_LENGTH = 64 * 1024;

  private enum MergeType {
    APPEND,
    DELETE,
    MERGE
  }

  private static final ImmutableMap<String, MergeType> MERGE_TYPES =
      ImmutableMap.of(
          "append", MergeType.APPEND, "delete", MergeType.DELETE, "merge", MergeType.MERGE);
  private static final ImmutableMap<String, Boolean> PARTIAL_BY_UPDATE_MODE =
      ImmutableMap.of("upsert", false, "update_fixed_columns", true);
  private static final ImmutableList<String> HIDDEN_COLUMNS =
      ImmutableList.of("__DORIS_DELETE_SIGN__", "__DORIS_SEQUENCE_COL__");

  static MappingOptions read(HeaderReader headers) {
    List<ColumnItem> columns =
        headers
            .findValue("columns", "a list such as a,tmp,b=tmp*2", ColumnItem::parseList)
            .orElse(List.of());
    MergeType mergeType = headers.findChoice("merge_type", MERGE_TYPES).orElse(MergeType.APPEND);
    Optional<String> deleteCondition = headers.findText("delete");
    if (deleteCondition.isPresent() != (mergeType == MergeType.MERGE)) {
      throw headers.createError("delete", "a condition with merge_type:MERGE, and none otherwise");
    }
    boolean partial =
        headers
            .findChoice("unique_key_update_mode", PARTIAL_BY_UPDATE_MODE)
            .orElse(headers.isTrue("partial_columns"));
    if (partial && columns.stream().allMatch(item -> item.expression() != null)) {
      throw headers.createError("columns", "the fields of the partial update");
    }
    List<String> hiddenColumns = headers.getNames("hidden_columns");
    if (!hiddenColumns.stream().map(Ascii::toUpperCase).allMatch(HIDDEN_COLUMNS::contains)) {
      throw headers.createError("hidden_columns", "names from " + HIDDEN_COLUMNS);
    }
    Optional<String> whereCondition = headers.findText("where");
    HeaderReader.checkLimit(
        "The total length of the expressions in columns, where and delete",
        Streams.concat(
                columns.stream().map(ColumnItem::expression).filter(Objects::nonNull),
                whereCondition.stream(),
                deleteCondition.stream())
            .mapToLong(String::length)
            .sum(),
        MAX_EXPRESSION_LENGTH);
    return new MappingOptions(
        columns,
        hiddenColumns,
        whereCondition,
        mergeType == MergeType.DELETE ? Optional.of("true") : deleteCondition,
        headers.getNames("function_column.sequence_col").stream().findFirst(),
        partial);
  }
}
