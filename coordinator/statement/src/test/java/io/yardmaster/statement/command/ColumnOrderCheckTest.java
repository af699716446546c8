package io.yardmaster.statement.command;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A view from below feature level 4 has no column pairs, so the DDL is refused instead. */
class ColumnOrderCheckTest {
  private final Table table = createTable("t", "id", "a", "b");
  private final ViewDefinition.Builder view =
      ViewDefinition.newBuilder()
          .setName("v")
          .setDefaultDatabase("freight")
          .setQueryText("SELECT * FROM t")
          .addAllColumnNames(List.of("k", "x", "y"));

  @Test
  void refusesDropUnlessThePlannerChecksTheView() {
    TableDefinition target = table.definition().toBuilder().removeColumns(1).build();

    assertThatThrownBy(() -> ColumnOrderCheck.checkAlteration(table, target, createCatalog()))
        .hasMessageContainingAll("Cannot drop a column", "view 'v'");
    view.setChecksColumnPairs(true);
    assertThatCode(() -> ColumnOrderCheck.checkAlteration(table, target, createCatalog()))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsRenamedColumn() {
    TableDefinition target = createTable("t", "id", "renamed", "b").definition();

    assertThatCode(() -> ColumnOrderCheck.checkAlteration(table, target, createCatalog()))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesSwapOnlyWithOtherColumns() {
    Table reordered = createTable("u", "id", "b", "a");
    Table equal = createTable("u", "id", "A", "b");

    assertThatThrownBy(() -> ColumnOrderCheck.checkSwap(table, reordered, createCatalog()))
        .hasMessageContaining("view 'v'");
    assertThatThrownBy(() -> ColumnOrderCheck.checkSwap(reordered, table, createCatalog()))
        .hasMessageContaining("view 'v'");
    assertThatCode(() -> ColumnOrderCheck.checkSwap(table, equal, createCatalog()))
        .doesNotThrowAnyException();
  }

  private Catalog createCatalog() {
    return MetadataImage.EMPTY
        .catalog()
        .linkDatabase(new Database(1, "freight").withView(view.build()));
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
