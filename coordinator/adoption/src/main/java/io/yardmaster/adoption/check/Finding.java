package io.yardmaster.adoption.check;

import com.google.errorprone.annotations.FormatMethod;

/** One difference between a manifest and the nodes. docs/cut-over.md says what to do about each. */
public record Finding(Kind kind, String message) {
  /** What a finding does to an adoption. */
  public enum Severity {
    ERROR,
    /** An error, unless the operator accepts the finding's kind. */
    RISK,
    NOTICE
  }

  /** The names are part of the command line. */
  public enum Kind {
    NOT_FENCED(Severity.ERROR),
    WRONG_NODE(Severity.ERROR),
    WRONG_SCHEMA(Severity.ERROR),
    WRONG_ROUTING(Severity.ERROR),
    UNEXPLAINED_VERSION(Severity.ERROR),
    MISSING_VERSION(Severity.ERROR),
    UNKNOWN_TABLET(Severity.ERROR),
    UNKNOWN_PARTITION(Severity.RISK),
    UNKNOWN_COLUMN(Severity.RISK),
    DROPPED_PARTITION(Severity.RISK),
    RESTORED_PARTITION(Severity.RISK),
    EXPIRED_PARTITION(Severity.RISK),
    WIDENED_COLUMN(Severity.RISK),
    TOO_FEW_REPLICAS(Severity.RISK),
    SURPLUS_REPLICAS(Severity.RISK),
    AMBIGUOUS_TRANSACTION(Severity.RISK),
    UNSAMPLED_NODE(Severity.RISK),
    UNSAMPLED_ROWS(Severity.RISK),
    UNSAMPLED_VALUES(Severity.RISK),
    EMPTY_PASSWORD(Severity.RISK),
    UNREACHED_NODE(Severity.NOTICE),
    NEEDS_REPAIR(Severity.NOTICE),
    UNLISTED_REPLICA(Severity.NOTICE),
    UNLISTED_TRANSACTION(Severity.NOTICE),
    LOST_COMMIT(Severity.NOTICE),
    REORDERED_LOADS(Severity.NOTICE),
    UNFINISHED_TABLE(Severity.NOTICE),
    LOST_LABELS(Severity.NOTICE),
    LOST_PRECOMMIT(Severity.NOTICE);

    private final Severity severity;

    Kind(Severity severity) {
      this.severity = severity;
    }

    public Severity getSeverity() {
      return severity;
    }

    @FormatMethod
    Finding createFinding(String format, Object... arguments) {
      return new Finding(this, format.formatted(arguments));
    }
  }

  @Override
  public String toString() {
    return kind.severity + " " + kind + ": " + message;
  }
}
