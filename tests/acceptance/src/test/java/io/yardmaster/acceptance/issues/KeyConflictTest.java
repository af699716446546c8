package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that cannot see each other's rows conflict if, and only if, they share keys. */
class KeyConflictTest {
  private static final String TWO_PHASE = "two_phase_commit:true";
  private static final String PARTIAL = "partial_columns:true";
  private static final String LONG_VALUE = "x".repeat(1_000_000);
  private static final int STRING_COLUMN_COUNT = 18;

  /** The larger update is logged. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12_000})
  void deletesOtherKeyBesidePrecommit(int updatedKeyCount) {
    IssueDatabase database = createOrders(updatedKeyCount + 1);
    long transactionId =
        database.loadRows(
            "orders",
            joinRange(updatedKeyCount, "\n", key -> key + ",1"),
            TWO_PHASE,
            PARTIAL,
            "columns:k,status");

    List<String> otherKeyErrors =
        database.trySql("DELETE FROM orders WHERE k = " + updatedKeyCount);
    JsonNode sameKeyReply = database.sendLoad("orders", "0,7,0", "merge_type:DELETE");
    database.commitLoad(transactionId);

    assertThat(otherKeyErrors).isEmpty();
    assertThat(sameKeyReply.path("ErrorCode").asText()).isEqualTo("CONFLICT");
    assertThat(database.executeSql("SELECT count(*), sum(customer = 7 AND status = 1) FROM orders"))
        .containsExactly(updatedKeyCount + "|" + updatedKeyCount);
  }

  @Test
  void parallelTwoPhaseWritersUpdateAndDeleteOtherKeys() {
    IssueDatabase database = createOrders(4);

    List<JsonNode> replies =
        List.of("0,1,0\n1,0,1", "2,1,0\n3,0,1", "1,1,0").stream()
            .map(
                rows ->
                    database.sendLoad(
                        "orders",
                        rows,
                        TWO_PHASE,
                        PARTIAL,
                        "columns:k,status,__DORIS_DELETE_SIGN__"))
            .toList();

    assertThat(commitAcceptedLoads(database, replies)).containsExactly("", "", "CONFLICT");
    assertThat(database.executeSql("SELECT * FROM orders ORDER BY k"))
        .containsExactly("0|7|1", "2|7|1");
  }

  @Test
  void keepsRowReadableThatPrecommitsFill() {
    IssueDatabase database = createFiles("UNIQUE", "");

    List<JsonNode> replies =
        IntStream.range(0, STRING_COLUMN_COUNT)
            .mapToObj(index -> precommitLongValue(database, 1, index))
            .toList();
    List<JsonNode> harmlessReplies =
        List.of(precommitLongValue(database, 1, 0), precommitLongValue(database, 2, 17));

    assertThat(commitAcceptedLoads(database, replies)).startsWith("").endsWith("CONFLICT");
    assertThat(commitAcceptedLoads(database, harmlessReplies)).containsOnly("");
    assertThat(database.executeSql("SELECT * FROM files")).hasSize(2);
  }

  @Test
  void keepsRowReadableThatPrecommitsAndFullRowFill() {
    IssueDatabase database = createFiles("UNIQUE", "");
    List<JsonNode> replies =
        IntStream.range(0, 12).mapToObj(index -> precommitLongValue(database, 1, index)).toList();

    database.executeSql(
        "INSERT INTO files (k, c12, c13, c14, c15, c16) VALUES (1%s)"
            .formatted(", repeat('x', 1000000)".repeat(5)));
    List<String> errorCodes = commitAcceptedLoads(database, replies);

    int acceptedCount = Collections.frequency(errorCodes, "");
    assertThat(errorCodes).isSubsetOf("", "CONFLICT");
    assertThat(acceptedCount).isGreaterThanOrEqualTo(6);
    assertThat(CharMatcher.is('x').countIn(database.executeSql("SELECT * FROM files").getFirst()))
        .isEqualTo((acceptedCount + 5) * LONG_VALUE.length());
  }

  @Test
  void rejectsRowsOfOneLoadThatFillOneKey() {
    IssueDatabase database = createFiles("AGGREGATE", "REPLACE_IF_NOT_NULL");

    JsonNode reply =
        database.sendLoad(
            "files",
            joinRange(
                STRING_COLUMN_COUNT,
                "\n",
                index -> "{\"k\":1,\"c%d\":\"%s\"}".formatted(index, LONG_VALUE)),
            "format:json",
            "max_filter_ratio:1");

    assertThat(reply.path("NumberLoadedRows").asInt()).as("%s", reply).isEqualTo(12);
    assertThat(database.executeSql("SELECT * FROM files")).hasSize(1);
  }

  private static JsonNode precommitLongValue(IssueDatabase database, int key, int columnIndex) {
    return database.sendLoad(
        "files", key + "," + LONG_VALUE, TWO_PHASE, PARTIAL, "columns:k,c" + columnIndex);
  }

  /** Returns the error code of each reply, which is empty for a success. */
  private static List<String> commitAcceptedLoads(IssueDatabase database, List<JsonNode> replies) {
    replies.stream()
        .mapToLong(reply -> reply.path("TxnId").asLong())
        .filter(id -> id > 0)
        .forEach(database::commitLoad);
    return replies.stream().map(reply -> reply.path("ErrorCode").asText()).toList();
  }

  private static IssueDatabase createOrders(int rowCount) {
    return IssueDatabase.create(
        "CREATE TABLE orders (k BIGINT, customer INT NOT NULL, status INT) UNIQUE KEY(k)"
            + ONE_BUCKET,
        "INSERT INTO orders SELECT number, 7, 0 FROM numbers('number' = '%d')".formatted(rowCount));
  }

  private static IssueDatabase createFiles(String keyModel, String aggregation) {
    return IssueDatabase.create(
        "CREATE TABLE files (k INT, %s) %s KEY(k)"
                .formatted(
                    joinRange(
                        STRING_COLUMN_COUNT,
                        ",",
                        index -> "c%d STRING %s".formatted(index, aggregation)),
                    keyModel)
            + ONE_BUCKET);
  }
}
