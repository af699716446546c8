package io.yardmaster.statement.command;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view from below feature level 4 has no column pairs, so the DDL is refused instead. */
class ColumnOrderCheckTest {
  private static final TableName PLAIN_NAME = new TableName("freight", "plain");

  private final Table table = createTable("t", "id", "a", "b");
  private final TableDefinition reducedDefinition =
      table.definition().toBuilder().removeColumns(1).build();
  private final ViewDefinition plainView =
      ViewDefinition.newBuilder()
          .setName("plain")
          .setDefaultDatabase("freight")
          .setQueryText("SELECT * FROM t")
          .build();
  private final ViewDefinition.Builder view =
      plainView.toBuilder().setName("v").addAllColumnNames(List.of("k", "x", "y"));

  @Test
  void refusesDropUnlessThePlannerChecksTheView() {
    assertThatThrownBy(() -> createCheck(3).checkAlteration(table, reducedDefinition))
        .hasMessageContainingAll("drop a column of 't'", "view 'v'", "name the columns");
    assertThatThrownBy(() -> createCheck(4).checkAlteration(table, reducedDefinition))
        .hasMessageContainingAll("view 'v'", "repeat that view's definition with ALTER VIEW");
    view.setChecksColumnPairs(true);
    assertAccepted(() -> createCheck(4).checkAlteration(table, reducedDefinition));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM u UNION ALL SELECT * FROM t",
        "SELECT 1, 2, 3 EXCEPT (SELECT t.* FROM t LIMIT 1)",
        "SELECT * FROM t ORDER BY id, 2 LIMIT 1",
        "(SELECT * FROM t) ORDER BY (2)",
        "SELECT * FROM t GROUP BY 1, 2, 3",
        "SELECT x FROM (SELECT * FROM t) d (k, x, y)",
        "WITH c (k, x, y) AS (SELECT * FROM t) SELECT x FROM c",
        "SELECT id FROM u WHERE (1, 2, 3) IN (SELECT * FROM t)",
        "SELECT * FROM plain ORDER BY 2 LIMIT 1"
      })
  void refusesDropBelowPositionalStar(String query) {
    view.clearColumnNames().setQueryText(query);

    assertRefused(() -> createCheck(3).checkAlteration(table, reducedDefinition));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * EXCEPT (b) FROM t ORDER BY id LIMIT 1, 2",
        "SELECT * FROM (SELECT id, count(*) FROM t GROUP BY 1) d",
        "SELECT id FROM (SELECT * FROM t) d UNION SELECT id FROM u ORDER BY 1",
        "SELECT id FROM u WHERE EXISTS (SELECT * FROM t)",
        "SELECT * FROM u UNION SELECT * FROM w"
      })
  void acceptsDropIfNoStarOfTheTableIsPositional(String query) {
    view.clearColumnNames().setQueryText(query);

    assertAccepted(() -> createCheck(4).checkAlteration(table, reducedDefinition));
  }

  @Test
  void acceptsRenamedColumn() {
    TableDefinition target = createTable("t", "id", "renamed", "b").definition();

    assertAccepted(() -> createCheck(4).checkAlteration(table, target));
  }

  @Test
  void acceptsAddedColumnOnlyAtTheEndAndBelowLevelFour() {
    TableDefinition appended = createTable("t", "id", "a", "b", "c").definition();
    TableDefinition inserted =
        table.definition().toBuilder().addColumns(1, appended.getColumns(3)).build();

    assertAccepted(() -> createCheck(3).checkAlteration(table, appended));
    assertRefused(() -> createCheck(3).checkAlteration(table, inserted));
    assertRefused(() -> createCheck(4).checkAlteration(table, appended));
  }

  @Test
  void refusesSwapOnlyWithOtherColumns() {
    Table reordered = createTable("u", "id", "b", "a");
    Table equal = createTable("u", "id", "A", "b");

    assertRefused(() -> createCheck(3).checkSwap(table, reordered));
    assertRefused(() -> createCheck(3).checkSwap(reordered, table));
    assertAccepted(() -> createCheck(3).checkSwap(table, equal));
  }

  @Test
  void refusesReleaseOfNameFromLevelFour() {
    view.setQueryText("SELECT * FROM plain");
    TableName tableName = new TableName("freight", "t");
    ViewDefinition changed = plainView.toBuilder().setQueryText("SELECT b, a, id FROM t").build();

    assertAccepted(() -> createCheck(3).checkNameRelease("drop", tableName));
    assertRefused(() -> createCheck(4).checkNameRelease("drop", tableName));
    assertRefused(() -> createCheck(4).checkRedefinition(PLAIN_NAME, changed));
    assertAccepted(() -> createCheck(4).checkRedefinition(PLAIN_NAME, plainView));
    assertAccepted(() -> createCheck(4).checkNameRelease("drop", new TableName("freight", "v")));
  }

  @Test
  void refusesReleaseOfDatabaseOnlyForViewOfAnother() {
    view.setQueryText("SELECT * FROM archive.t");

    assertAccepted(() -> createCheck(4).checkDatabaseRelease("drop", "freight"));
    assertThatThrownBy(() -> createCheck(4).checkDatabaseRelease("drop", "archive"))
        .hasMessageContaining("a view of another database");
  }

  private static void assertRefused(ThrowingCallable check) {
    assertThatThrownBy(check).hasMessageContainingAll("view 'v'", "ALTER VIEW");
  }

  private static void assertAccepted(ThrowingCallable check) {
    assertThatCode(check).doesNotThrowAnyException();
  }

  private ColumnOrderCheck createCheck(int featureLevel) {
    MetadataImage empty = MetadataImage.EMPTY;
    Database database = new Database(1, "freight").withView(plainView).withView(view.build());
    return new ColumnOrderCheck(
        new MetadataImage(
            0,
            empty.cluster().toBuilder().setFeatureLevel(featureLevel).build(),
            empty.nodes(),
            empty.catalog().linkDatabase(database),
            empty.accounts(),
            empty.partitions(),
            empty.unfinishedTransactions(),
            empty.idBlocks()),
        new SqlTextParser());
  }

  private static Table createTable(String name, String... columnNames) {
    TableDefinition.Builder definition = TableDefinition.newBuilder();
    for (int index = 0; index < columnNames.length; index++) {
      definition
          .addColumnsBuilder()
          .setName(columnNames[index])
          .getColumnBuilder()
          .setColumnId(index);
    }
    return new Table(2, 1, name, definition.build(), PartitionIndex.EMPTY);
  }
}
