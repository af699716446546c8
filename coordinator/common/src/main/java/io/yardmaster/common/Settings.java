package io.yardmaster.common;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Setting values. Only those of {@linkplain Setting#asLive live} settings change, and {@link #get}
 * is cheap for them. It parses the others on each call, so read those at construction.
 */
public final class Settings {
  public static final Settings DEFAULTS = new Settings(Map.of());

  private final ImmutableMap<String, String> values;
  private final LiveOverrides overrides;
  private final Map<String, Object> parsedLiveValues = new ConcurrentHashMap<>();

  private Settings(Map<String, String> values) {
    this(values, new LiveOverrides(List.of()));
  }

  private Settings(Map<String, String> values, LiveOverrides overrides) {
    this.values = ImmutableMap.copyOf(values);
    this.overrides = overrides;
  }

  public static Settings of(Map<String, String> values) {
    return new Settings(values);
  }

  /** Reads a Java properties file in UTF-8. */
  public static Settings load(Path file) {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException | IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING, "Cannot read configuration file %s: %s".formatted(file, e), e);
    }
    return new Settings(Maps.fromProperties(properties));
  }

  public Settings with(Setting<?> setting, String text) {
    Map<String, String> copy = new LinkedHashMap<>(values);
    copy.put(setting.name(), text);
    return new Settings(copy, overrides);
  }

  /** Returns settings in which {@code newOverrides} take precedence, also after they change. */
  public Settings withOverrides(LiveOverrides newOverrides) {
    return new Settings(values, newOverrides);
  }

  public LiveOverrides getOverrides() {
    return overrides;
  }

  /** Returns whether the configuration file has the setting. */
  public boolean isConfigured(Setting<?> setting) {
    return values.containsKey(setting.name());
  }

  @SuppressWarnings("unchecked") // A setting's name determines its type.
  public <T> T get(Setting<T> setting) {
    if (!setting.isLive()) {
      return setting.parseValue(getConfiguredText(setting));
    }
    Object value = overrides.findValue(setting);
    if (value == null) {
      value = parsedLiveValues.get(setting.name());
    }
    if (value == null) {
      value = setting.parseValue(getConfiguredText(setting));
      parsedLiveValues.put(setting.name(), value);
    }
    return (T) value;
  }

  public String getText(Setting<?> setting) {
    return overrides.findText(setting).orElseGet(() -> getConfiguredText(setting));
  }

  private String getConfiguredText(Setting<?> setting) {
    return values.getOrDefault(setting.name(), setting.defaultText()).strip();
  }

  /** Throws if a value is invalid, or if its name is not among {@code declaredSettings}. */
  public void validate(Collection<Setting<?>> declaredSettings) {
    Set<String> unknownNames = new TreeSet<>(values.keySet());
    for (Setting<?> setting : declaredSettings) {
      unknownNames.remove(setting.name());
      get(setting);
    }
    if (!unknownNames.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Unknown setting: %s. CHANGELOG.md lists the settings that a release removed"
              .formatted(String.join(", ", unknownNames)));
    }
  }
}
