package io.yardmaster.statement.support;

import static io.yardmaster.sql.Syntax.decodeName;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.sql.grammar.SqlParser.QualifiedNameContext;
import java.util.List;

/** The full name of a table or view. */
public record TableName(String database, String table) {
  /** The only catalog. Doris's names may start with it. */
  public static final String CATALOG = "internal";

  public static final String INFORMATION_SCHEMA = "information_schema";

  private static final int MAX_NAME_LENGTH = 256;

  public static boolean isInformationSchema(String database) {
    return database.equalsIgnoreCase(INFORMATION_SCHEMA);
  }

  /** Returns {@code name} if a new database, table, partition or column may have it. */
  @CanIgnoreReturnValue
  public static String checkNewName(String name) {
    checkValid(
        !name.isBlank()
            && name.length() <= MAX_NAME_LENGTH
            && CharMatcher.javaIsoControl().matchesNoneOf(name),
        "Invalid name '%.300s': expected 1 to %d characters, and no control character",
        name,
        MAX_NAME_LENGTH);
    return name;
  }

  /** Decodes {@code [internal.]database}. */
  public static String decodeDatabaseName(QualifiedNameContext name) {
    return removeCatalog(decodeName(name), 1).getFirst();
  }

  /** Returns at most {@code maxPartCount} parts; one more is accepted if it is the catalog. */
  public static List<String> removeCatalog(List<String> parts, int maxPartCount) {
    if (parts.size() <= maxPartCount) {
      return parts;
    }
    checkValid(
        parts.size() == maxPartCount + 1 && parts.getFirst().equals(CATALOG),
        "Invalid name '%s': the only catalog is '%s'",
        String.join(".", parts),
        CATALOG);
    return parts.subList(1, parts.size());
  }

  public TableName withTable(String otherTable) {
    return new TableName(database, otherTable);
  }

  /** Returns the precondition of a command that this is still the name of {@code tableId}. */
  public Command.ResolvedTable toResolvedTable(long tableId) {
    return Command.ResolvedTable.newBuilder()
        .setTableId(tableId)
        .setDatabaseName(database)
        .setTableName(table)
        .build();
  }

  @Override
  public String toString() {
    return database + "." + table;
  }
}
