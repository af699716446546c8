package io.yardmaster.ingest.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads typed values from request headers. An invalid value is an error that names its header. A
 * name may have hyphens for its underscores and dots, because proxies such as nginx drop the
 * others.
 */
public final class HeaderReader {
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:[xX]((?:\\p{XDigit}{2})++)|([tnr\\\\]))");
  private static final int MAX_DELIMITER_LENGTH = 200;
  private static final ImmutableMap<String, Boolean> FLAGS =
      ImmutableMap.of("true", true, "false", false);
  private static final Splitter NAME_SPLITTER =
      Splitter.on(',').trimResults(CharMatcher.anyOf(" \t`")).omitEmptyStrings();
  private static final CharMatcher WORD_SEPARATORS = CharMatcher.anyOf("-.");

  /** By normalized name. A name has several values only if its spellings disagree. */
  private final SetMultimap<String, String> values = LinkedHashMultimap.create();

  private final Set<String> requestedNames = new HashSet<>();

  /** The keys of {@code headers} are in lower case. */
  public HeaderReader(Map<String, String> headers) {
    headers.forEach(
        (name, value) -> {
          // An empty header counts as absent, as in Doris.
          if (!value.isEmpty()) {
            values.put(normalizeName(name), value);
          }
        });
  }

  /** Throws if a header that was looked for has different values under two spellings. */
  public void checkSpellings() {
    for (String name : requestedNames) {
      Set<String> texts = values.get(normalizeName(name));
      if (texts.size() > 1) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "The header %s has the values %s under different spellings; send only one"
                .formatted(name, texts));
      }
    }
  }

  /** Throws if a header that was looked for is not UTF-8. */
  void checkEncoding() {
    for (String name : requestedNames) {
      values.get(normalizeName(name)).forEach(value -> HeaderEncoding.checkValue(name, value));
    }
  }

  public Optional<String> findText(String name) {
    requestedNames.add(name);
    return values.get(normalizeName(name)).stream().findFirst();
  }

  /** {@code parser} returns null for invalid text. */
  <T> Optional<T> findValue(
      String name, String expectedForm, Function<String, @Nullable T> parser) {
    String text = findText(name).orElse(null);
    if (text == null) {
      return Optional.empty();
    }
    T value = parser.apply(text);
    if (value == null) {
      throw createError(name, expectedForm);
    }
    return Optional.of(value);
  }

  <T> Optional<T> findChoice(String name, Map<String, T> choices) {
    checkChoice(name, choices.keySet());
    return findText(name).map(text -> requireNonNull(choices.get(Ascii.toLowerCase(text))));
  }

  void checkChoice(String name, Collection<String> choices) {
    if (findText(name).filter(text -> !choices.contains(Ascii.toLowerCase(text))).isPresent()) {
      throw createError(name, "one of " + choices);
    }
  }

  Optional<Boolean> findFlag(String name) {
    return findChoice(name, FLAGS);
  }

  boolean isTrue(String name) {
    return findFlag(name).orElse(false);
  }

  Optional<Integer> findInteger(String name, int minimum) {
    Optional<Integer> value = findValue(name, "an integer", Ints::tryParse);
    if (value.isPresent() && value.get() < minimum) {
      throw createError(name, "at least " + minimum);
    }
    return value;
  }

  /** Returns a comma-separated list of names, without their backticks. */
  List<String> getNames(String name) {
    return findText(name).map(NAME_SPLITTER::splitToList).orElse(List.of());
  }

  /** Decodes {@code \t}, {@code \n}, {@code \r}, {@code \\} and bytes such as {@code \x0102}. */
  Optional<String> findDelimiter(String name) {
    return findValue(
        name,
        "at most " + MAX_DELIMITER_LENGTH + " characters",
        text ->
            text.length() > MAX_DELIMITER_LENGTH
                ? null
                : ESCAPE
                    .matcher(text)
                    .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape))));
  }

  Optional<Character> findCharacter(String name) {
    Optional<String> text = findDelimiter(name);
    if (text.isPresent() && (text.get().length() != 1 || "\r\n".contains(text.get()))) {
      throw createError(name, "one character other than CR and LF");
    }
    return text.map(character -> character.charAt(0));
  }

  YardmasterException createError(String name, String expectedForm) {
    return new YardmasterException(
        ErrorCode.INVALID_ARGUMENT,
        "Unsupported header %s:%s, expected %s"
            .formatted(name, findText(name).orElse(""), expectedForm));
  }

  static void checkLimit(String subject, long value, int limit) {
    if (value > limit) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s is %d, which exceeds limit=%d".formatted(subject, value, limit));
    }
  }

  private static String normalizeName(String name) {
    return WORD_SEPARATORS.replaceFrom(name, '_');
  }

  private static String decodeEscape(MatchResult escape) {
    String hexDigits = escape.group(1);
    return hexDigits == null
        ? escape.group().translateEscapes()
        : new String(HexFormat.of().parseHex(hexDigits), UTF_8);
  }
}
