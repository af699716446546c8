package io.yardmaster.common;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's copy of the journaled values of live settings. Replay replaces them, and any
 * thread may read them.
 */
public final class LiveOverrides {
  private static final Logger logger = LoggerFactory.getLogger(LiveOverrides.class);

  private record Assignment(String text, Object value) {}

  private final ImmutableMap<String, Setting<?>> settingsByName;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Map<String, Assignment> assignmentsByName = Map.of();

  public LiveOverrides(Collection<Setting<?>> declaredSettings) {
    settingsByName = Maps.uniqueIndex(declaredSettings, Setting::name);
  }

  /** Returns all settings of the coordinator, live or not. */
  public Collection<Setting<?>> listSettings() {
    return settingsByName.values();
  }

  /** Returns the setting, or throws {@code INVALID_SETTING}. */
  public Setting<?> getSetting(String name) {
    Setting<?> setting = settingsByName.get(name);
    if (setting == null) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Unknown setting '%.200s'. SHOW FRONTEND CONFIG lists all".formatted(name));
    }
    return setting;
  }

  /** Skips a text that this release refuses, which a manifest or another release may have. */
  public void replaceValues(Map<String, String> textsByName) {
    Map<String, Assignment> assignments = new HashMap<>();
    textsByName.forEach(
        (name, text) -> {
          try {
            assignments.put(name, new Assignment(text, getSetting(name).parseLiveValue(text)));
          } catch (YardmasterException e) {
            logger.warn("Ignoring a journaled setting: {}", e.getMessage());
          }
        });
    assignmentsByName = assignments;
    listeners.forEach(Runnable::run);
  }

  /**
   * {@code listener} runs on the replay thread after each change, so it must not block or throw.
   */
  public void addListener(Runnable listener) {
    if (!settingsByName.isEmpty()) { // Nothing changes Settings.DEFAULTS, which is static.
      listeners.add(listener);
    }
  }

  /** Returns the result of {@code computation}, which runs again only after a change. */
  public <T> Supplier<T> deriveValue(Supplier<T> computation) {
    record Derived<V>(Map<String, Assignment> source, V value) {}
    AtomicReference<@Nullable Derived<T>> cache = new AtomicReference<>();
    return () -> {
      Map<String, Assignment> current = assignmentsByName;
      Derived<T> derived = cache.get();
      if (derived == null || !derived.source().equals(current)) {
        derived = new Derived<>(current, computation.get());
        cache.set(derived);
      }
      return derived.value();
    };
  }

  public Optional<String> findText(Setting<?> setting) {
    return Optional.ofNullable(assignmentsByName.get(setting.name())).map(Assignment::text);
  }

  @Nullable Object findValue(Setting<?> setting) {
    Assignment assignment = assignmentsByName.get(setting.name());
    return assignment == null ? null : assignment.value();
  }
}
