package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.vector.Vector;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/** The arguments of one call of a function, none of which is NULL. */
public record ArgumentRow(Vector[] vectors, int index) {
  /** Computes null or one of the objects that {@link Values} describes. */
  @FunctionalInterface
  public interface Body {
    @Nullable Object apply(ArgumentRow row);
  }

  /** Returns an implementation that is short to write, at the price of an object for each row. */
  public static Implementation implement(Body body) {
    return ofRows(
        (arguments, row, output) ->
            output.appendObject(body.apply(new ArgumentRow(arguments, row))));
  }

  public int size() {
    return vectors.length;
  }

  public long getLong(int argument) {
    return vectors[argument].getLong(index);
  }

  public long getLongOrDefault(int argument, long defaultValue) {
    return argument < vectors.length ? getLong(argument) : defaultValue;
  }

  public BigDecimal getDecimal(int argument) {
    return vectors[argument].getDecimal(index);
  }

  public String getString(int argument) {
    return vectors[argument].getString(index);
  }

  public LocalDateTime getDateTime(int argument) {
    return Dates.toDateTime(vectors[argument].getMicros(index));
  }

  <V> V getParsed(int argument, ParsedArgument<V> parser) {
    return parser.get(vectors[argument], index);
  }
}
