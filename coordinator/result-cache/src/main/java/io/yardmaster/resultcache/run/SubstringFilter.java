package io.yardmaster.resultcache.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.LittleEndian;
import io.yardmaster.engine.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the strings that lack a substring which a predicate requires. It searches the adjacent
 * strings of a dictionary as one text, eight positions at a time. Immutable.
 */
public final class SubstringFilter {
  private static final Splitter LITERAL_PARTS = Splitter.on(CharMatcher.anyOf("%_\\"));

  /** Bounds the comparisons at one position. Any part of a required substring is required too. */
  private static final int MAX_SUBSTRING_BYTES = 16;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private final byte[] substring;

  // Up to the first 8 bytes of the substring, and their bits.
  private final long prefix;
  private final long prefixMask;

  private SubstringFilter(byte[] substring) {
    this.substring = substring;
    prefix = LittleEndian.readLong(Arrays.copyOf(substring, Long.BYTES), 0);
    prefixMask = -1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - substring.length));
  }

  /** Returns null unless {@code predicate} is a LIKE of a column, with a literal character. */
  public static @Nullable SubstringFilter tryCreate(Expr predicate) {
    if (!(predicate instanceof Expr.Call call
        && call.function().equals("like")
        && call.arguments().size() == 2
        && call.arguments().getFirst() instanceof Expr.ColumnReference
        && call.arguments().getLast() instanceof Expr.Constant(_, String pattern))) {
      return null;
    }
    byte[] longest =
        LITERAL_PARTS
            .splitToStream(pattern)
            .max(Comparator.comparingInt(String::length))
            .orElseThrow()
            .getBytes(UTF_8);
    return longest.length == 0
        ? null
        : new SubstringFilter(
            Arrays.copyOf(longest, Math.min(longest.length, MAX_SUBSTRING_BYTES)));
  }

  /** Returns the rows in [{@code start}, {@code end}) that may contain the substring, in order. */
  int[] findCandidates(Vector strings, int start, int end) {
    if (start < end && strings.isNull(start)) {
      return findCandidates(strings, start + 1, end);
    }
    if (start == end || !areAdjacent(strings, start, end)) {
      return Batch.createRowRange(start, end);
    }
    byte[] text = strings.getStringBytes();
    int textEnd = getEnd(strings, end - 1);
    IntArrayList rows = new IntArrayList();
    int row = start;
    for (int match = findMatch(text, strings.getStringOffset(start), textEnd);
        match >= 0;
        match = findMatch(text, getEnd(strings, row), textEnd)) {
      while (getEnd(strings, row) <= match) {
        row++;
      }
      rows.add(row);
    }
    return rows.toIntArray();
  }

  private static boolean areAdjacent(Vector strings, int start, int end) {
    for (int row = start + 1; row < end; row++) {
      if (strings.getStringOffset(row) != getEnd(strings, row - 1)) {
        return false;
      }
    }
    return true;
  }

  private static int getEnd(Vector strings, int row) {
    return strings.getStringOffset(row) + strings.getStringLength(row);
  }

  /** Returns the first position of the substring in [{@code start}, {@code end}), or -1. */
  private int findMatch(byte[] text, int start, int end) {
    int last = substring.length - 1;
    int middle = last / 2;
    long firstBytes = LOW_BITS * Byte.toUnsignedInt(substring[0]);
    long middleBytes = LOW_BITS * Byte.toUnsignedInt(substring[middle]);
    long lastBytes = LOW_BITS * Byte.toUnsignedInt(substring[last]);
    int position = start;
    for (; position + last + Long.BYTES <= end; position += Long.BYTES) {
      long differences =
          (LittleEndian.readLong(text, position) ^ firstBytes)
              | (LittleEndian.readLong(text, position + middle) ^ middleBytes)
              | (LittleEndian.readLong(text, position + last) ^ lastBytes);
      // The high bit of every zero byte is set, and perhaps those of later bytes.
      for (long zeros = (differences - LOW_BITS) & ~differences & HIGH_BITS;
          zeros != 0;
          zeros &= zeros - 1) {
        int candidate = position + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
        if (matchesAt(text, candidate)) {
          return candidate;
        }
      }
    }
    for (; position + last < end; position++) {
      if (matchesAt(text, position)) {
        return position;
      }
    }
    return -1;
  }

  private boolean matchesAt(byte[] text, int position) {
    if (position <= text.length - Long.BYTES
        && (LittleEndian.readLong(text, position) & prefixMask) != prefix) {
      return false;
    }
    return Arrays.equals(
        text, position, position + substring.length, substring, 0, substring.length);
  }
}
