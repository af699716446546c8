package io.yardmaster.engine.function;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the parsed form of the last value of a STRING argument that is usually constant, such
 * as a pattern. Parsing at compile time would raise errors for a branch that no row reaches.
 * Thread-safe.
 *
 * @param <V> the parsed form, which is immutable
 */
final class ParsedArgument<V> {
  private record Entry<V>(Vector text, V value) {}

  private final Function<String, V> parser;
  private volatile @Nullable Entry<V> lastEntry;

  ParsedArgument(Function<String, V> parser) {
    this.parser = parser;
  }

  V get(Vector argument, int row) {
    Entry<V> entry = lastEntry;
    if (entry == null || !argument.isEqual(row, entry.text(), 0)) {
      String text = argument.getString(row);
      entry = new Entry<>(Vector.of(Types.STRING, text), parser.apply(text));
      lastEntry = entry;
    }
    return entry.value();
  }
}
