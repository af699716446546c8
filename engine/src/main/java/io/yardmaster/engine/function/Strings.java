package io.yardmaster.engine.function;

import io.yardmaster.engine.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * String algorithms with SQL's positions: code points counted from 1. Those that can multiply the
 * size of their input check the limit on values before they allocate.
 */
final class Strings {
  private Strings() {}

  static int countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  static String mapCodePoints(String text, IntUnaryOperator mapping) {
    StringBuilder result = new StringBuilder(text.length());
    for (int offset = 0; offset < text.length(); offset = text.offsetByCodePoints(offset, 1)) {
      result.appendCodePoint(mapping.applyAsInt(text.codePointAt(offset)));
    }
    return result.toString();
  }

  static String getPrefix(String text, long length) {
    return text.substring(
        0, text.offsetByCodePoints(0, Math.clamp(length, 0, countCodePoints(text))));
  }

  static String getSuffix(String text, long length) {
    return text.substring(
        text.offsetByCodePoints(text.length(), -Math.clamp(length, 0, countCodePoints(text))));
  }

  static String getSubstring(String text, long position, long length) {
    int count = countCodePoints(text);
    return position < -count
        ? ""
        : getPrefix(getSuffix(text, position > 0 ? count - position + 1 : -position), length);
  }

  static long locate(String needle, String text, long start) {
    if (start < 1 || start > countCodePoints(text) + 1) {
      return 0;
    }
    int offset = text.indexOf(needle, text.offsetByCodePoints(0, (int) start - 1));
    return offset < 0 ? 0 : text.codePointCount(0, offset) + 1;
  }

  static long findInSet(String needle, String list) {
    return list.isEmpty() ? 0 : split(list, ",").indexOf(needle) + 1;
  }

  static String trimStart(String text, String affix) {
    int start = 0;
    while (!affix.isEmpty() && text.startsWith(affix, start)) {
      start += affix.length();
    }
    return text.substring(start);
  }

  static String trimEnd(String text, String affix) {
    int end = text.length();
    while (!affix.isEmpty() && text.startsWith(affix, end - affix.length())) {
      end -= affix.length();
    }
    return text.substring(0, end);
  }

  static String repeat(String text, long count) {
    int boundedCount = Math.clamp(count, 0, Integer.MAX_VALUE);
    VectorBuilder.checkStringLength((long) text.length() * boundedCount);
    return text.repeat(boundedCount);
  }

  static String replace(String text, String from, String to) {
    if (from.isEmpty()) {
      return text;
    }
    int matchCount = (text.length() - text.replace(from, "").length()) / from.length();
    VectorBuilder.checkStringLength((long) matchCount * to.length());
    return text.replace(from, to);
  }

  /** {@code attach} joins the text and the padding. */
  static @Nullable String pad(
      String text, long length, String pattern, BinaryOperator<String> attach) {
    int count = countCodePoints(text);
    if (length <= count) {
      return length < 0 ? null : getPrefix(text, length);
    }
    if (pattern.isEmpty()) {
      return null;
    }
    int patternLength = countCodePoints(pattern);
    long missingCount = length - count;
    return attach.apply(
        text,
        repeat(pattern, missingCount / patternLength)
            + getPrefix(pattern, missingCount % patternLength));
  }

  static @Nullable String getPart(String text, String delimiter, long number) {
    List<String> parts = split(text, delimiter);
    long index = number > 0 ? number - 1 : parts.size() + number;
    return index >= 0 && index < parts.size() ? parts.get((int) index) : null;
  }

  static String getParts(String text, String delimiter, long count) {
    if (delimiter.isEmpty()) {
      return "";
    }
    List<String> parts = split(text, delimiter);
    int size = parts.size();
    int boundedCount = Math.clamp(count, -size, size);
    return String.join(
        delimiter,
        count >= 0 ? parts.subList(0, boundedCount) : parts.subList(size + boundedCount, size));
  }

  private static List<String> split(String text, String delimiter) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = text.indexOf(delimiter);
        end >= 0 && !delimiter.isEmpty();
        end = text.indexOf(delimiter, start)) {
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }
}
