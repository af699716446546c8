package io.yardmaster.statement.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.protocol.Column;
import io.yardmaster.statement.support.Tables;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionEditorTest {
  private static final String TABLE =
      """
      (a INT, b INT, s VARCHAR(8), n INT, t DATETIME DEFAULT CURRENT_TIMESTAMP)
      DUPLICATE KEY(a, b) DISTRIBUTED BY HASH(a)""";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MODIFY COLUMN s VARCHAR(9)           | false | a b s n t
          MODIFY COLUMN s VARCHAR(8) AFTER n   | false | a b n s t
          MODIFY COLUMN n INT AFTER b          | false | a b n s t
          ORDER BY (a, b, t, n, s)             | false | a b t n s
          MODIFY COLUMN s VARCHAR(7)           | true  | a b s n t
          MODIFY COLUMN s VARCHAR(9) NOT NULL  | true  | a b s n t
          MODIFY COLUMN s JSON                 | true  | a b s n t
          MODIFY COLUMN t DATETIME(3)          | false | a b s n t
          MODIFY COLUMN n BIGINT               | false | a b s n t
          MODIFY COLUMN n DECIMAL(12, 2)       | false | a b s n t
          MODIFY COLUMN n DOUBLE               | false | a b s n t
          MODIFY COLUMN n VARCHAR(11)          | false | a b s n t
          MODIFY COLUMN n VARCHAR(10)          | true  | a b s n t
          MODIFY COLUMN n DECIMAL(11, 2)       | true  | a b s n t
          MODIFY COLUMN n FLOAT                | true  | a b s n t
          MODIFY COLUMN n BIGINT NOT NULL      | true  | a b s n t
          MODIFY COLUMN n SMALLINT             | true  | a b s n t
          MODIFY COLUMN b BIGINT               | true  | a b s n t
          MODIFY COLUMN b INT FIRST            | true  | b a s n t
          ADD COLUMN k INT KEY                 | true  | a b k s n t
          ORDER BY (n)                         | true  | n a b s t
          DISTRIBUTED BY RANDOM BUCKETS 4      | true  | a b s n t
          """)
  void decidesWhetherAChangeNeedsARewrite(String change, boolean needsRewrite, String names) {
    DefinitionEditor editor = TableDefinitionTest.editTable(TABLE, change);

    assertThat(editor.findRewrite(editor.getDefinition()).isPresent()).isEqualTo(needsRewrite);
    assertThat(Tables.getNames(editor.getDefinition().getColumnsList()))
        .containsExactly(names.split(" "));
  }

  @Test
  void rewriteAlsoConvertsAColumnThatTheStatementWidens() {
    DefinitionEditor editor =
        TableDefinitionTest.editTable(TABLE, "MODIFY COLUMN n BIGINT, ORDER BY (n)");

    RewriteRequest request = editor.findRewrite(editor.getDefinition()).orElseThrow();
    Column column = request.target().getColumns(0).getColumn();
    assertThat(StoredColumns.isWidened(column)).isFalse();
    assertThat(request.sourceColumnIds()).isEqualTo(Map.of(column.getColumnId(), 3));
  }

  @Test
  void givesAConvertedColumnANewId() {
    DefinitionEditor editor = TableDefinitionTest.editTable(TABLE, "MODIFY COLUMN a BIGINT");

    RewriteRequest request = editor.findRewrite(editor.getDefinition()).orElseThrow();
    assertThat(request.sourceColumnIds()).isEqualTo(Map.of(5, 0));
    assertThat(request.target().getDistribution().getColumnIdsList()).containsExactly(5);
  }
}
