package io.yardmaster.statement.session;

import com.google.common.collect.Maps;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.SqlLimits;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The values of a session's system and user variables. Immutable, so a failed SET changes none. */
public final class SessionVariables {
  static final int MAX_USER_VARIABLE_BYTES = 64 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** They apply to the variables that the session has not assigned. */
  private final PMap<String, Object> globalValues;

  private final PMap<String, Object> systemValues;
  private final PMap<String, Object> userValues;
  private final ZoneId timeZone;

  private SessionVariables(
      PMap<String, Object> globalValues,
      PMap<String, Object> systemValues,
      PMap<String, Object> userValues) {
    this.globalValues = globalValues;
    this.systemValues = systemValues;
    this.userValues = userValues;
    this.timeZone = ZoneId.of((String) getValue(SystemVariables.TIME_ZONE));
  }

  /** Returns the global values of the configuration file. */
  public static SessionVariables fromSettings(Settings settings) {
    return new SessionVariables(HashTreePMap.empty(), HashTreePMap.empty(), HashTreePMap.empty())
        .withSystemValue(
            SystemVariables.TIME_ZONE, settings.get(CoordinatorSettings.TIME_ZONE).getId())
        .withSystemValue(
            SystemVariables.QUERY_TIMEOUT,
            Long.toString(settings.get(StatementSettings.QUERY_TIMEOUT).toSeconds()))
        .toGlobalValues();
  }

  public ZoneId getTimeZone() {
    return timeZone;
  }

  public long getInteger(SystemVariable variable) {
    return (Long) getValue(variable);
  }

  public boolean isEnabled(SystemVariable flag) {
    return getInteger(flag) != 0;
  }

  public Duration getSeconds(SystemVariable variable) {
    return Duration.ofSeconds(getInteger(variable));
  }

  public CharacterSet getClientCharacterSet() {
    return CharacterSet.fromName((String) getValue(SystemVariables.CHARACTER_SET_CLIENT));
  }

  public CharacterSet getResultCharacterSet() {
    return CharacterSet.fromName((String) getValue(SystemVariables.CHARACTER_SET_RESULTS));
  }

  /** Returns the system variables in name order. */
  public Map<String, Object> listSystemValues() {
    return Maps.transformValues(SystemVariables.BY_NAME, this::getValue);
  }

  Object getValue(SystemVariable variable) {
    Object value = systemValues.get(variable.name());
    return value != null
        ? value
        : globalValues.getOrDefault(variable.name(), variable.defaultValue());
  }

  /** Returns these global values after SET GLOBAL has assigned {@code textsByName}. */
  SessionVariables withOverrides(Map<String, String> textsByName) {
    SessionVariables result = this;
    for (SystemVariable variable : SystemVariables.GLOBALLY_ASSIGNABLE) {
      String text = textsByName.get(variable.name());
      try {
        result = text == null ? result : result.withSystemValue(variable, text);
      } catch (YardmasterException e) {
        // Only a manifest or another release has such a text, and it must not lock everybody out.
      }
    }
    return result.toGlobalValues();
  }

  SessionVariables withGlobalValuesOf(SessionVariables globals) {
    return new SessionVariables(globals.globalValues, systemValues, userValues);
  }

  /** Makes {@code variable} follow its global value again. */
  SessionVariables withoutSystemValue(SystemVariable variable) {
    return new SessionVariables(globalValues, systemValues.minus(variable.name()), userValues);
  }

  private SessionVariables toGlobalValues() {
    return new SessionVariables(
        globalValues.plusAll(systemValues), HashTreePMap.empty(), userValues);
  }

  @Nullable Object getUserValue(String name) {
    return userValues.get(name);
  }

  SessionVariables withSystemValue(SystemVariable variable, String text) {
    try {
      return new SessionVariables(
          globalValues,
          systemValues.plus(variable.name(), variable.parser().parseValue(text)),
          userValues);
    } catch (IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot set %s to '%.200s': %s".formatted(variable.name(), text, e.getMessage()),
          e);
    }
  }

  SessionVariables withCharacterSet(String name) {
    return withSystemValue(SystemVariables.CHARACTER_SET_CLIENT, name)
        .withSystemValue(SystemVariables.CHARACTER_SET_CONNECTION, name)
        .withSystemValue(SystemVariables.CHARACTER_SET_RESULTS, name);
  }

  SessionVariables withUserValue(String name, @Nullable Object value) {
    PMap<String, Object> newValues =
        value == null ? userValues.minus(name) : userValues.plus(name, value);
    SessionVariables result = new SessionVariables(globalValues, systemValues, newValues);
    SqlLimits.checkLimit(
        "the size of the user variables", result.estimateUserBytes(), MAX_USER_VARIABLE_BYTES);
    return result;
  }

  long estimateUserBytes() {
    return userValues.entrySet().stream()
        .mapToLong(
            entry ->
                ENTRY_OVERHEAD_BYTES
                    + entry.getKey().length()
                    + entry.getValue().toString().length())
        .sum();
  }
}
