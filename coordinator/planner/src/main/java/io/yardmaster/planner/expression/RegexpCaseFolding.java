package io.yardmaster.planner.expression;

import com.google.re2j.PatternSyntaxException;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.EngineException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Rewrites a regular expression so that RE2/J never folds the case of U+1C80 to U+1C88. These
 * Cyrillic <i>variants</i> map to an upper-case letter that does not map back, so its search for
 * their equivalents never ends. A case-insensitive literal or class with a variant becomes a
 * case-sensitive class that lists the equivalents. The tokens are those of RE2/J's parser.
 */
final class RegexpCaseFolding {
  static final int FIRST_VARIANT = 0x1c80;
  static final int LAST_VARIANT = 0x1c88;

  private static final Pattern IGNORE_CASE_FLAG = Pattern.compile("\\(\\?[msU]*+i");
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([imsU]*+)-?+([imsU]*+)([:)])");
  private static final Pattern QUOTATION =
      Pattern.compile("\\\\Q(.*?)(?:\\\\E|\\z)", Pattern.DOTALL);
  private static final Pattern CLASS_START = Pattern.compile("\\[\\^?+");
  private static final Pattern NAMED_CLASS =
      Pattern.compile("\\[:\\^?+\\w++:]|\\\\[dDsSwW]|\\\\[pP](?:\\{\\^?+\\w++}|\\w)");
  private static final Pattern RANGE_SEPARATOR = Pattern.compile("-(?=[^]])");
  private static final Pattern CHARACTER =
      Pattern.compile(
          "\\\\x\\{0*(\\p{XDigit}{1,6})}|\\\\x\\p{XDigit}{2}|\\\\[0-7]{1,3}|\\\\?(.)",
          Pattern.DOTALL);

  /** The Basic and Supplementary Multilingual Planes have all characters with a case. */
  private static final int[] CASED_CODE_POINTS =
      IntStream.range(0, 0x20000)
          .filter(codePoint -> Character.toUpperCase(codePoint) != Character.toLowerCase(codePoint))
          .toArray();

  private final String pattern;
  private final Matcher token;
  private final StringBuilder output = new StringBuilder();
  private int offset;

  private RegexpCaseFolding(String pattern) {
    this.pattern = pattern;
    this.token = CHARACTER.matcher(pattern);
  }

  /** Returns a pattern with the same meaning, which is {@code pattern} if it folds no variant. */
  static String rewritePattern(String pattern) {
    return IGNORE_CASE_FLAG.matcher(pattern).find()
        ? new RegexpCaseFolding(pattern).rewriteTokens()
        : pattern;
  }

  private String rewriteTokens() {
    Deque<Boolean> enclosingFlags = new ArrayDeque<>();
    boolean ignoresCase = false;
    while (offset < pattern.length()) {
      int start = offset;
      String replacement = "";
      if (acceptToken(FLAGS)) {
        if (token.group(3).equals(":")) {
          enclosingFlags.push(ignoresCase);
        }
        ignoresCase =
            (ignoresCase || token.group(1).contains("i")) && !token.group(2).contains("i");
      } else if (acceptToken(QUOTATION)) {
        replacement = ignoresCase ? rewriteQuotation(token.group(1)) : "";
      } else if (acceptToken(CLASS_START)) {
        replacement = rewriteClass(token.group(), ignoresCase);
      } else {
        int codePoint = readCharacter();
        if (token.group().equals("(")) {
          enclosingFlags.push(ignoresCase);
        } else if (token.group().equals(")") && !enclosingFlags.isEmpty()) {
          ignoresCase = enclosingFlags.pop();
        } else if (ignoresCase && isVariant(codePoint)) {
          replacement = rewriteVariant(codePoint);
        }
      }
      output.append(replacement.isEmpty() ? pattern.substring(start, offset) : replacement);
    }
    return output.toString();
  }

  /** Like {@link #rewriteClass}, it returns an empty string if the token needs no change. */
  private String rewriteQuotation(String text) {
    StringBuilder literals = new StringBuilder();
    if (text.codePoints().anyMatch(RegexpCaseFolding::isVariant)) {
      text.codePoints()
          .forEach(
              codePoint ->
                  literals.append(
                      isVariant(codePoint)
                          ? rewriteVariant(codePoint)
                          : escapeCodePoint(codePoint)));
    }
    return literals.toString();
  }

  private String rewriteVariant(int variant) {
    return createCaseSensitiveClass(
        "[", escapeCodePoint(variant), escapeCodePoint(Character.toUpperCase(variant)));
  }

  private String rewriteClass(String opening, boolean ignoresCase) {
    StringBuilder items = new StringBuilder();
    StringBuilder foldableItems = new StringBuilder();
    boolean hasVariant = false;
    while (items.isEmpty() || !pattern.startsWith("]", offset)) {
      if (offset == pattern.length()) {
        throw createSyntaxError("missing closing ]");
      }
      if (acceptToken(NAMED_CLASS)) {
        items.append(token.group());
        foldableItems.append(token.group());
        continue;
      }
      int low = readCharacter();
      String lowText = getEscapedCharacter();
      boolean isRange = acceptToken(RANGE_SEPARATOR);
      int high = isRange ? readCharacter() : low;
      String highText = isRange ? getEscapedCharacter() : lowText;
      String range = isRange ? lowText + "-" + highText : lowText;
      items.append(range);
      if (high < FIRST_VARIANT || low > LAST_VARIANT) {
        foldableItems.append(range);
        continue;
      }
      hasVariant = true;
      if (low < FIRST_VARIANT) {
        foldableItems.append(lowText).append('-').append(escapeCodePoint(FIRST_VARIANT - 1));
      }
      if (high > LAST_VARIANT) {
        foldableItems.append(escapeCodePoint(LAST_VARIANT + 1)).append('-').append(highText);
      }
      IntStream.rangeClosed(Math.max(low, FIRST_VARIANT), Math.min(high, LAST_VARIANT))
          .forEach(
              variant -> foldableItems.append(escapeCodePoint(Character.toUpperCase(variant))));
    }
    offset++;
    return ignoresCase && hasVariant
        ? createCaseSensitiveClass(opening, items.toString(), foldableItems.toString())
        : "";
  }

  /** {@code foldableItems} are {@code items} with each variant replaced by its upper case. */
  private String createCaseSensitiveClass(String opening, String items, String foldableItems) {
    RequestControl.checkCurrent();
    IntPredicate isListed = compileClass("[" + items + "]");
    IntPredicate isExpected = compileClass("(?i)[" + foldableItems + "]");
    StringBuilder result = new StringBuilder("(?-i:" + opening + items);
    for (int codePoint : CASED_CODE_POINTS) {
      if (isVariant(codePoint) || isListed.test(codePoint) == isExpected.test(codePoint)) {
        continue;
      }
      if (isListed.test(codePoint)) {
        throw createSyntaxError(
            "a case-insensitive class cannot have both this negated class and U+1C80 to U+1C88");
      }
      result.appendCodePoint(codePoint);
    }
    return result.append("])").toString();
  }

  private IntPredicate compileClass(String characterClass) {
    try {
      var compiled = com.google.re2j.Pattern.compile(characterClass);
      return codePoint -> compiled.matches(Character.toString(codePoint));
    } catch (PatternSyntaxException e) {
      throw createSyntaxError(e.getDescription());
    }
  }

  /** Returns the code point, or any value below the variants for an escape that cannot be one. */
  private int readCharacter() {
    boolean _ = acceptToken(CHARACTER);
    if (token.group(1) != null) {
      return Integer.parseInt(token.group(1), 16);
    }
    return token.group(2) == null ? 0 : token.group(2).codePointAt(0);
  }

  /** Returns the last character in a form that means the same at any position of a class. */
  private String getEscapedCharacter() {
    String text = token.group();
    return text.startsWith("\\") ? text : escapeCodePoint(text.codePointAt(0));
  }

  private boolean acceptToken(Pattern kind) {
    boolean matches = token.usePattern(kind).region(offset, pattern.length()).lookingAt();
    if (matches) {
      offset = token.end();
    }
    return matches;
  }

  private EngineException createSyntaxError(String description) {
    return EngineException.evaluationError(
        "Invalid pattern='%.100s': %s".formatted(pattern, description));
  }

  private static boolean isVariant(int codePoint) {
    return codePoint >= FIRST_VARIANT && codePoint <= LAST_VARIANT;
  }

  private static String escapeCodePoint(int codePoint) {
    return "\\x{" + Integer.toHexString(codePoint) + "}";
  }
}
