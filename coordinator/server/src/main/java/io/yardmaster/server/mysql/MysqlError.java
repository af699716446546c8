package io.yardmaster.server.mysql;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.planner.expression.Expressions;

/** MySQL's error numbers and SQLSTATE values, on which drivers and tools branch. */
enum MysqlError {
  DB_CREATE_EXISTS(1007, "HY000"),
  OUT_OF_MEMORY(1037, "HY001"),
  TOO_MANY_CONNECTIONS(1040, "08004"),
  OUT_OF_RESOURCES(1041, "HY000"),
  BAD_HANDSHAKE(1043, "08S01"),
  ACCESS_DENIED(1045, "28000"),
  NO_DB(1046, "3D000"),
  UNKNOWN_COMMAND(1047, "08S01"),
  BAD_DB(1049, "42000"),
  TABLE_EXISTS(1050, "42S01"),
  NON_UNIQUE_FIELD(1052, "23000"),
  BAD_FIELD(1054, "42S22"),
  WRONG_FIELD_WITH_GROUP(1055, "42000"),
  DUPLICATE_FIELD_NAME(1060, "42S21"),
  PARSE_ERROR(1064, "42000"),
  NON_UNIQUE_TABLE(1066, "42000"),
  UNKNOWN_ERROR(1105, "HY000"),
  TABLE_ACCESS_DENIED(1142, "42000"),
  NO_SUCH_TABLE(1146, "42S02"),
  PACKET_TOO_LARGE(1153, "08S01"),
  UNKNOWN_SYSTEM_VARIABLE(1193, "HY000"),
  WRONG_ARGUMENTS(1210, "HY000"),
  LOCK_DEADLOCK(1213, "40001"),
  NOT_SUPPORTED_YET(1235, "42000"),
  SUBQUERY_MULTIPLE_ROWS(1242, "21000"),
  UNKNOWN_STATEMENT_HANDLER(1243, "HY000"),
  FUNCTION_DOES_NOT_EXIST(1305, "42000"),
  QUERY_INTERRUPTED(1317, "70100"),
  WRONG_VALUE_FOR_FIELD(1366, "22007"),
  STATEMENT_HAS_NO_OPEN_CURSOR(1421, "HY000"),
  DATA_OUT_OF_RANGE(1690, "22003"),
  SAME_NAME_PARTITION(1517, "HY000"),
  UNKNOWN_PARTITION(1735, "HY000"),
  MALFORMED_PACKET(1835, "HY000"),
  QUERY_TIMEOUT(3024, "HY000"),
  SECURE_TRANSPORT_REQUIRED(3159, "HY000");

  private final int number;
  private final String sqlState;

  MysqlError(int number, String sqlState) {
    this.number = number;
    this.sqlState = sqlState;
  }

  static MysqlError fromException(YardmasterException error) {
    return switch (error.getCode()) {
      case INVALID_ARGUMENT, INVALID_SETTING, TYPE_MISMATCH -> WRONG_ARGUMENTS;
      case INVALID_DATA -> WRONG_VALUE_FOR_FIELD;
      case SYNTAX_ERROR -> PARSE_ERROR;
      case NOT_SUPPORTED -> NOT_SUPPORTED_YET;
      case AUTHENTICATION_FAILED, LOGIN_THROTTLED -> ACCESS_DENIED;
      case ACCESS_DENIED -> TABLE_ACCESS_DENIED;
      case NO_DATABASE_SELECTED -> NO_DB;
      case DATABASE_NOT_FOUND -> BAD_DB;
      case DATABASE_EXISTS -> DB_CREATE_EXISTS;
      case TABLE_NOT_FOUND -> NO_SUCH_TABLE;
      case TABLE_EXISTS -> TABLE_EXISTS;
      case PARTITION_NOT_FOUND -> UNKNOWN_PARTITION;
      case PARTITION_EXISTS -> SAME_NAME_PARTITION;
      case COLUMN_NOT_FOUND -> BAD_FIELD;
      case COLUMN_EXISTS -> DUPLICATE_FIELD_NAME;
      case AMBIGUOUS_COLUMN -> NON_UNIQUE_FIELD;
      case DUPLICATE_ALIAS -> NON_UNIQUE_TABLE;
      case FUNCTION_NOT_FOUND -> FUNCTION_DOES_NOT_EXIST;
      case VARIABLE_NOT_FOUND -> UNKNOWN_SYSTEM_VARIABLE;
      case INVALID_GROUPING -> WRONG_FIELD_WITH_GROUP;
      // The storage protocol has one status for all evaluation errors, so only the message differs.
      case EVALUATION_ERROR ->
          Expressions.MULTIPLE_ROWS_MESSAGE.equals(error.getMessage())
              ? SUBQUERY_MULTIPLE_ROWS
              : DATA_OUT_OF_RANGE;
      case CONFLICT -> LOCK_DEADLOCK; // Clients know to retry this one.
      case OVERLOADED -> OUT_OF_RESOURCES;
      case MEMORY_LIMIT -> OUT_OF_MEMORY;
      case TIMEOUT -> QUERY_TIMEOUT;
      case CANCELLED -> QUERY_INTERRUPTED;
      default -> UNKNOWN_ERROR;
    };
  }

  int getNumber() {
    return number;
  }

  String getSqlState() {
    return sqlState;
  }
}
