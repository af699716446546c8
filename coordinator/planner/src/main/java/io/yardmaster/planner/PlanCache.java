package io.yardmaster.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.planner.binder.StatementArguments;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.expression.ValueShape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plan templates by normalized text, bounded in bytes. Thread-safe.
 *
 * <p>Which literals may vary is known only after binding: in {@code WHERE id = 7 ORDER BY 1} the
 * first may and the second may not. So a lookup takes two steps: the text gives the set of variable
 * arguments, and the text with the values of all other arguments gives the template.
 *
 * <p>Nothing is ever invalidated. A template checks its own assumptions at each use, and is
 * replaced when one fails.
 */
final class PlanCache {

  private static final int BYTES_PER_ENTRY = 1_000;

  private final Cache<TextKey, BitSet> variableArguments;
  private final Cache<TemplateKey, PlanTemplate> templates;

  /** A statement without its arguments, and the database that resolves its table names. */
  record TextKey(@Nullable String database, List<String> segments) {}

  /**
   * {@code arguments} has the shape of each variable argument, and the value of every other. {@code
   * spellings} has the text of those others, which can be part of a column's name.
   */
  record TemplateKey(TextKey text, List<Object> arguments, List<String> spellings) {}

  /** A template as it was offered to the cache, which may have evicted it at once. */
  record Entry(TemplateKey key, BitSet variable, PlanTemplate template) {
    boolean matchesArguments(StatementArguments arguments) {
      return key.equals(createKey(key.text(), arguments, variable));
    }
  }

  PlanCache(long maxBytes) {
    variableArguments =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes / 4)
            .weigher((TextKey key, BitSet _) -> Ints.saturatedCast(estimateBytes(key)))
            .build();
    templates =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes - maxBytes / 4)
            .weigher(PlanCache::estimateEntryBytes)
            .build();
  }

  @Nullable PlanTemplate findTemplate(TextKey text, StatementArguments arguments) {
    BitSet variable = variableArguments.getIfPresent(text);
    return variable == null ? null : templates.getIfPresent(createKey(text, arguments, variable));
  }

  Entry putTemplate(TextKey text, StatementArguments arguments, PlanTemplate template) {
    BitSet variable = template.findVariableArguments();
    TemplateKey key = createKey(text, arguments, variable);
    templates.put(key, template);
    variableArguments.put(text, variable);
    return new Entry(key, variable, template);
  }

  private static TemplateKey createKey(
      TextKey text, StatementArguments arguments, BitSet variable) {
    List<Object> parts = new ArrayList<>(arguments.values().size());
    List<String> spellings = new ArrayList<>();
    for (Constant argument : arguments.values()) {
      if (variable.get(parts.size())) {
        parts.add(ValueShape.of(argument));
      } else {
        spellings.add(arguments.spellings().get(parts.size()));
        parts.add(argument);
      }
    }
    return new TemplateKey(text, parts, spellings);
  }

  private static int estimateEntryBytes(TemplateKey key, PlanTemplate template) {
    long stringBytes =
        Stream.concat(
                key.arguments().stream(), template.slots().stream().map(Slots.Slot::plannedValue))
            .mapToLong(
                part ->
                    part instanceof Constant(_, String text) ? PlanTemplate.estimateBytes(text) : 0)
            .sum();
    stringBytes += key.spellings().stream().mapToLong(PlanTemplate::estimateBytes).sum();
    return Ints.saturatedCast(estimateBytes(key.text()) + stringBytes + template.estimateBytes());
  }

  private static long estimateBytes(TextKey key) {
    return BYTES_PER_ENTRY + key.segments().stream().mapToLong(PlanTemplate::estimateBytes).sum();
  }
}
