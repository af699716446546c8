package io.yardmaster.statement.session;

/**
 * The outcome of a successful statement.
 *
 * @param rowCount the rows that it returned or wrote
 * @param info for a write, its label and transaction in Doris's format
 */
public record StatementResult(long rowCount, String info, int warningCount) {
  public static final StatementResult EMPTY = new StatementResult(0, "");

  public StatementResult(long rowCount, String info) {
    this(rowCount, info, 0);
  }
}
