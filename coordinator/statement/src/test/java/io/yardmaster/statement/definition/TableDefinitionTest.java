package io.yardmaster.statement.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.WriteStatementContext;
import io.yardmaster.statement.support.TableName;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableDefinitionTest {
  private static final SqlTextParser PARSER = new SqlTextParser();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(`a``b` INT, c TEXT NOT NULL DEFAULT 'it''s \\\\ \\n' COMMENT '\"') COMMENT 'x''y'",
        "(ratio DOUBLE DEFAULT 1e-30, serial LARGEINT DEFAULT -1, late BOOLEAN DEFAULT TRUE)",
        "(a CHAR(2), b DECIMAL(9,2) SUM DEFAULT 0, c DATE REPLACE_IF_NOT_NULL) AGGREGATE KEY(a)",
        "(a INT, b DATETIME(3) DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(a) PROPERTIES ('function_column.sequence_col' = 'B')",
        "(a INT, b JSON) UNIQUE KEY(a) PROPERTIES ('function_column.sequence_type' = 'datetime', 'replication_num' = 1)",
        "(a INT, b TEXT, INDEX i (b) USING INVERTED COMMENT 'c') PROPERTIES ('compression' = 'zstd')",
        "(a INT, b CHAR(3)) PARTITION BY LIST (a, b) (PARTITION p VALUES IN ((1, 'x\"'), (NULL, '')))",
        "(a DATE, b INT) PARTITION BY RANGE (a, b) (PARTITION p VALUES LESS THAN ('2024-01-01', 5), PARTITION q VALUES [('2024-02-01'), (MAXVALUE)))",
        "(a TINYINT) PARTITION BY RANGE (a) (FROM (-128) TO (0) INTERVAL 64)",
        "(a INT) PARTITION BY RANGE (a) (PARTITION p VALUES [(0), (1)) ('buckets' = '8'))",
        "(a DATETIME NOT NULL) AUTO PARTITION BY RANGE (date_trunc(a, 'HOUR')) ()"
      })
  void printsAStatementThatRecreatesTheTable(String definition) {
    Command.CreateTable command = decodeTable("CREATE TABLE t " + definition);

    assertThat(decodeTable(printTable(command))).isEqualTo(command);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      (a INT, A INT) | Duplicate column name 'A'
      (a ARRAY<INT>) | Type ARRAY is not supported
      (a INT, b HLL HLL_UNION) | HLL_UNION is not supported
      (a INT UNSIGNED) | UNSIGNED is not supported
      (a BIGINT AUTO_INCREMENT) | AUTO_INCREMENT is not supported
      (a INT, PRIMARY KEY (a)) | write UNIQUE KEY
      (a INT) ENGINE=InnoDB | ENGINE=InnoDB is not supported
      (a DECIMAL(39,0)) | DECIMAL(39,0)
      (a TINYINT DEFAULT 128) | Invalid value '128'
      (a VARCHAR(1) DEFAULT 'é') | Invalid value 'é'
      (a INT, b INT) UNIQUE KEY(b) | first columns
      (a INT, b INT) AGGREGATE KEY(a) | needs an aggregation
      (a INT, b INT SUM DEFAULT 1) | must be 0 or NULL
      (a INT, b INT) UNIQUE KEY(a) DISTRIBUTED BY HASH(b) | must be part of the UNIQUE KEY
      (a INT, b INT) UNIQUE KEY(a) PARTITION BY RANGE(b) () | must be part of the UNIQUE KEY
      (a INT) UNIQUE KEY(a) DISTRIBUTED BY RANDOM | RANDOM
      (a INT) DISTRIBUTED BY RANDOM BUCKETS 1025 | BUCKETS 1025
      (a INT) PROPERTIES ('min_load_replica_num' = '1') | min_load_replica_num
      (a INT) PARTITION BY RANGE(a) (FROM (0) TO (4097) INTERVAL 1) | partition count
      (a INT) PARTITION BY RANGE(a) (FROM (0) TO (9) INTERVAL 0) | contains no partition
      """)
  void refusesAnInvalidTableAndNamesTheCause(String definition, String expectedMessage) {
    assertThatThrownBy(() -> decodeTable("CREATE TABLE t " + definition))
        .isInstanceOf(YardmasterException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void expandsAMonthlySeriesWithoutDriftAndEndsItAtTheBound() {
    String text =
        printTable(
            decodeTable(
                "CREATE TABLE t (a DATE) PARTITION BY RANGE(a) (FROM ('2024-01-31') TO ('2024-04-10') INTERVAL 1 MONTH)"));

    assertThat(text)
        .contains(
            "`p_202402` VALUES [(\"2024-02-29\"), (\"2024-03-31\"))",
            "`p_202403` VALUES [(\"2024-03-31\"), (\"2024-04-10\"))");
  }

  @Test
  void indexesFollowRenamedAndDroppedColumns() {
    TableDefinition table =
        alterTable(
            "(a INT, b INT, c INT, INDEX i (b), INDEX j (c)) DUPLICATE KEY(a)",
            "RENAME COLUMN b d, DROP COLUMN c");

    assertThat(table.getIndexClausesList()).containsExactly("INDEX `i` (`d`)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP COLUMN a",
        "DROP COLUMN c",
        "DROP COLUMN __DORIS_DELETE_SIGN__",
        "ADD COLUMN d INT FIRST",
        "ADD COLUMN d INT NOT NULL",
        "MODIFY COLUMN c STRING",
        "ORDER BY (b, a, c)",
        "ORDER BY (a, c)",
        "RENAME COLUMN b C",
        "MODIFY COLUMN b VARCHAR(8) DEFAULT 'x'",
        "MODIFY DISTRIBUTION DISTRIBUTED BY HASH(a) BUCKETS 2",
        "SET ('replication_num' = '0')"
      })
  void refusesAChangeThatStoredRowsCannotFollow(String change) {
    assertThatThrownBy(
            () ->
                alterTable(
                    "(a INT, b VARCHAR(8), c INT) UNIQUE KEY(a) PROPERTIES ('function_column.sequence_col' = 'c')",
                    change))
        .isInstanceOfSatisfying(
            YardmasterException.class,
            error -> assertThat(error.getCode()).isNotEqualTo(ErrorCode.SYNTAX_ERROR));
  }

  @Test
  void printsPartitionsBeyondTheLimitOfOneStatementAsAdditions() {
    String creation = "CREATE TABLE t (a INT) PARTITION BY RANGE (a) (%s)";
    Command.CreateTable first = decodeTable(creation.formatted("FROM (0) TO (4096) INTERVAL 1"));
    List<PartitionDefinition> additions =
        decodeTable(creation.formatted("PARTITION p VALUES [(5000), (5001)) ('buckets' = '8')"))
            .getPartitionsList();

    List<SqlText> statements =
        SqlText.tokenize(printTable(first.toBuilder().addAllPartitions(additions).build()))
            .splitStatements();

    assertThat(statements).hasSize(2);
    assertThat(decodeTable(statements.getFirst().sql())).isEqualTo(first);
    assertThat(
            new PartitionDecoder(first.getDefinition())
                .decodeAddition(
                    (SqlParser.AddPartitionsContext)
                        parseStatement(statements.getLast().sql())
                            .alterTableStatement()
                            .tableChange(0)))
        .isEqualTo(additions);
  }

  private static TableDefinition alterTable(String definition, String changes) {
    return editTable(definition, changes).getDefinition();
  }

  static DefinitionEditor editTable(String definition, String changes) {
    DefinitionEditor editor =
        new DefinitionEditor(
            decodeTable("CREATE TABLE t " + definition).getDefinition(),
            PARSER,
            Instant.EPOCH.atZone(ZoneOffset.UTC));
    parseStatement("ALTER TABLE t " + changes)
        .alterTableStatement()
        .definitionChange()
        .forEach(editor::applyChange);
    editor.finishChanges(/* forcesRewrite= */ false);
    return editor;
  }

  private static Command.CreateTable decodeTable(String sql) {
    return TableDecoder.decodeTable(
        new TableName("freight", "t"),
        parseStatement(sql).createTableStatement().tableDefinition());
  }

  private static WriteStatementContext parseStatement(String sql) {
    return PARSER.parse(SqlText.tokenize(sql), SqlParser::standaloneStatement).writeStatement();
  }

  private static String printTable(Command.CreateTable command) {
    PartitionIndex partitions = PartitionIndex.EMPTY;
    for (PartitionDefinition partition : command.getPartitionsList()) {
      partitions = partitions.plus(new PartitionIndex.Entry(partitions.size(), partition));
    }
    return TablePrinter.formatTable(
        new Table(1, 1, command.getName(), command.getDefinition(), partitions));
  }
}
