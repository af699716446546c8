package io.yardmaster.statement.session;

import static com.google.common.base.Preconditions.checkArgument;
import static io.yardmaster.statement.session.SystemVariable.ofConstant;
import static io.yardmaster.statement.session.SystemVariable.ofFlag;
import static io.yardmaster.statement.session.SystemVariable.ofInteger;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Every system variable. A value that would change results and is not implemented is refused. */
public final class SystemVariables {
  /** Doris's version, from which drivers choose their statements. */
  public static final String SERVER_VERSION = "5.7.99";

  public static final String CHARACTER_SET = "utf8mb4";
  public static final String COLLATION = "utf8mb4_bin";

  /** The longest payload that needs no continuation packet. */
  public static final int MAX_ALLOWED_PACKET = 0xFFFFFE;

  private static final long MAX_SECONDS = Duration.ofDays(365).toSeconds();

  public static final SystemVariable AUTOCOMMIT = ofFlag("autocommit", true);
  public static final SystemVariable ENABLE_PROFILE = ofFlag("enable_profile", false);
  public static final SystemVariable ENABLE_RESULT_CACHE = ofFlag("enable_result_cache", true);
  public static final SystemVariable PARTIAL_UPDATE =
      ofFlag("enable_unique_key_partial_update", false);
  public static final SystemVariable OVERWRITE_REJECTS_LOADS =
      ofFlag("overwrite_rejects_loads", false);
  public static final SystemVariable INSERT_TIMEOUT =
      ofInteger("insert_timeout", 14_400, 1, MAX_SECONDS);
  public static final SystemVariable NET_WRITE_TIMEOUT =
      ofInteger("net_write_timeout", 600, 1, MAX_SECONDS);
  public static final SystemVariable WAIT_TIMEOUT =
      ofInteger("wait_timeout", 28_800, 1, MAX_SECONDS);
  public static final SystemVariable EXEC_MEM_LIMIT =
      ofInteger("exec_mem_limit", 1L << 31, 0, Long.MAX_VALUE);
  public static final SystemVariable SQL_SELECT_LIMIT =
      ofInteger("sql_select_limit", Long.MAX_VALUE, 0, Long.MAX_VALUE);
  public static final SystemVariable TRACKS_SCHEMA = ofFlag("session_track_schema", true);
  static final SystemVariable TRACKED_VARIABLES =
      new SystemVariable(
          "session_track_system_variables",
          "autocommit",
          text -> {
            checkArgument(text.length() <= 1_024, "expected at most 1024 characters");
            return text;
          });
  static final SystemVariable QUERY_TIMEOUT = ofInteger("query_timeout", 900, 1, MAX_SECONDS);
  static final SystemVariable MAX_EXECUTION_TIME =
      ofInteger("max_execution_time", 0, 0, Integer.MAX_VALUE);
  static final SystemVariable TIME_ZONE =
      new SystemVariable("time_zone", "UTC", SystemVariables::parseTimeZone);

  /** A dump of all databases sets it globally. */
  static final SystemVariable INNODB_STATS_AUTO_RECALC = ofFlag("innodb_stats_auto_recalc", true);

  static final SystemVariable READ_ONLY = ofFlag("transaction_read_only", false);
  static final SystemVariable ISOLATION =
      new SystemVariable(
          "transaction_isolation",
          "READ-COMMITTED",
          createPatternParser(
              "READ-(UN)?COMMITTED",
              "only READ-COMMITTED is supported: each statement reads its own snapshot"));
  static final SystemVariable CHARACTER_SET_CLIENT = ofCharacterSet("character_set_client");
  static final SystemVariable CHARACTER_SET_CONNECTION = ofCharacterSet("character_set_connection");
  static final SystemVariable CHARACTER_SET_RESULTS = ofCharacterSet("character_set_results");
  static final SystemVariable COLLATION_CONNECTION =
      new SystemVariable(
          "collation_connection",
          COLLATION,
          text -> {
            // Drivers name a collation when they connect. As in MySQL, that of the columns wins.
            var _ = CharacterSet.fromName(text.replaceFirst("_.*", ""));
            return COLLATION;
          });

  /** The modes that ask for nothing beyond the fixed behavior. */
  private static final ImmutableSet<String> SQL_MODES =
      ImmutableSet.of(
          "ERROR_FOR_DIVISION_BY_ZERO",
          "IGNORE_SPACE",
          "NO_AUTO_CREATE_USER",
          "NO_AUTO_VALUE_ON_ZERO",
          "NO_ENGINE_SUBSTITUTION",
          "NO_ZERO_DATE",
          "NO_ZERO_IN_DATE",
          "ONLY_FULL_GROUP_BY",
          "STRICT_ALL_TABLES",
          "STRICT_TRANS_TABLES",
          "TRADITIONAL");

  private static final ImmutableList<SystemVariable> ASSIGNABLE =
      ImmutableList.of(
          AUTOCOMMIT,
          ENABLE_PROFILE,
          ENABLE_RESULT_CACHE,
          PARTIAL_UPDATE,
          OVERWRITE_REJECTS_LOADS,
          INSERT_TIMEOUT,
          NET_WRITE_TIMEOUT,
          WAIT_TIMEOUT,
          SQL_SELECT_LIMIT,
          TRACKS_SCHEMA,
          TRACKED_VARIABLES,
          QUERY_TIMEOUT,
          MAX_EXECUTION_TIME,
          TIME_ZONE,
          READ_ONLY,
          ISOLATION,
          CHARACTER_SET_CLIENT,
          COLLATION_CONNECTION,
          CHARACTER_SET_CONNECTION,
          CHARACTER_SET_RESULTS,
          new SystemVariable(
              "sql_mode", "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES", SystemVariables::parseSqlMode));

  /** Open sessions follow these, so none of them changes the meaning of a statement. */
  static final ImmutableList<SystemVariable> GLOBALLY_ASSIGNABLE =
      ImmutableList.of(
          ENABLE_PROFILE, ENABLE_RESULT_CACHE, INSERT_TIMEOUT, MAX_EXECUTION_TIME, QUERY_TIMEOUT);

  /** Clients set these to tune Doris or MySQL. They change no result, and have no effect here. */
  private static final ImmutableList<SystemVariable> IGNORED =
      ImmutableList.of(
          ofFlag("enable_fallback_to_original_planner", false),
          ofFlag("enable_nereids_planner", true),
          ofFlag("enable_pipeline_engine", true),
          ofFlag("enable_query_cache", false),
          ofFlag("enable_spill", true),
          ofFlag("enable_sql_cache", false),
          ofFlag("foreign_key_checks", true),
          ofFlag("forward_to_master", true),
          ofFlag("sql_notes", true),
          ofFlag("unique_checks", true),
          ofInteger("batch_size", 4_064, 1, Integer.MAX_VALUE),
          EXEC_MEM_LIMIT,
          INNODB_STATS_AUTO_RECALC,
          ofInteger("interactive_timeout", 28_800, 1, MAX_SECONDS),
          ofInteger("net_read_timeout", 30, 1, MAX_SECONDS),
          ofInteger("parallel_fragment_exec_instance_num", 8, 1, Integer.MAX_VALUE),
          ofInteger("parallel_pipeline_task_num", 0, 0, Integer.MAX_VALUE),
          new SystemVariable(
              "group_commit",
              "off_mode",
              createPatternParser(
                  "(off|sync|async)_mode", "expected off_mode, sync_mode or async_mode")));

  private static final ImmutableList<SystemVariable> CONSTANTS =
      ImmutableList.of(
          ofConstant("auto_increment_increment", 1L),
          ofConstant("character_set_database", CHARACTER_SET),
          ofConstant("character_set_server", CHARACTER_SET),
          ofConstant("character_set_system", CHARACTER_SET),
          ofConstant("collation_database", COLLATION),
          ofConstant("collation_server", COLLATION),
          ofConstant("default_storage_engine", "OLAP"),
          ofConstant("enable_insert_strict", 1L),
          ofConstant("init_connect", ""),
          ofConstant("license", "Apache-2.0"),
          ofConstant("lower_case_table_names", 0L),
          ofConstant("max_allowed_packet", (long) MAX_ALLOWED_PACKET),
          ofConstant("net_buffer_length", 16_384L),
          ofConstant("performance_schema", 0L),
          ofConstant("query_cache_size", 0L),
          ofConstant("query_cache_type", "OFF"),
          ofConstant("read_only", 0L),
          ofConstant("sql_auto_is_null", 0L),
          ofConstant("sql_quote_show_create", 1L),
          ofConstant("sql_safe_updates", 0L),
          ofConstant("system_time_zone", "UTC"),
          ofConstant("version", SERVER_VERSION),
          ofConstant("version_comment", "Yardmaster"));

  /** With MySQL 5.7's older names of two variables. */
  static final ImmutableSortedMap<String, SystemVariable> BY_NAME =
      ImmutableSortedMap.<String, SystemVariable>naturalOrder()
          .putAll(
              Maps.uniqueIndex(
                  Iterables.concat(ASSIGNABLE, IGNORED, CONSTANTS), SystemVariable::name))
          .put("tx_isolation", ISOLATION)
          .put("tx_read_only", READ_ONLY)
          .buildOrThrow();

  private SystemVariables() {}

  /** Returns the text of each tracked variable whose value differs in {@code after}, by name. */
  public static Map<String, String> listTrackedChanges(
      SessionVariables before, SessionVariables after) {
    Map<String, String> changes = new TreeMap<>();
    String names = Ascii.toLowerCase(after.getValue(TRACKED_VARIABLES).toString());
    for (String name :
        names.equals("*") ? BY_NAME.keySet() : Splitter.on(',').trimResults().split(names)) {
      SystemVariable variable = BY_NAME.get(name);
      if (variable != null && !after.getValue(variable).equals(before.getValue(variable))) {
        changes.put(
            name,
            variable.equals(AUTOCOMMIT)
                ? (after.isEnabled(AUTOCOMMIT) ? "ON" : "OFF")
                : after.getValue(variable).toString());
      }
    }
    return changes;
  }

  static SystemVariable getByName(String name) {
    SystemVariable variable = BY_NAME.get(Ascii.toLowerCase(name));
    if (variable == null) {
      throw createError(ErrorCode.VARIABLE_NOT_FOUND, "Unknown system variable '%s'", name);
    }
    return variable;
  }

  private static SystemVariable ofCharacterSet(String name) {
    return new SystemVariable(
        name,
        CHARACTER_SET,
        text -> {
          var _ = CharacterSet.fromName(text);
          return text;
        });
  }

  private static SystemVariable.Parser createPatternParser(String pattern, String message) {
    return text -> {
      checkArgument(text.matches("(?i)" + pattern), "%s", message);
      return text;
    };
  }

  static String parseTimeZone(String text) {
    ZoneId zone = TimeZones.parseZone(text);
    if (zone == null) {
      throw new IllegalArgumentException(
          "expected an offset such as +08:00 or a name such as Europe/Dublin");
    }
    return zone.getId().equals("Z") ? "+00:00" : zone.getId();
  }

  private static String parseSqlMode(String text) {
    Set<String> modes =
        new TreeSet<>(
            Splitter.on(',').trimResults().omitEmptyStrings().splitToList(Ascii.toUpperCase(text)));
    modes.forEach(
        mode -> checkArgument(SQL_MODES.contains(mode), "mode %s is not supported", mode));
    return String.join(",", modes);
  }
}
