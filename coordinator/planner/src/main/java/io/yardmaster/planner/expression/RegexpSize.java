package io.yardmaster.planner.expression;

import com.google.common.base.CharMatcher;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;

/**
 * Bounds the states of a compiled regular expression, with which its time and memory grow, and the
 * length of its matches. It follows the syntax of RE2/J, and accepts invalid patterns.
 */
public final class RegexpSize {
  /** The engine refuses a regular expression that is longer with its repetitions written out. */
  public static final int MAX_STATE_COUNT = 10_000;

  /** Excludes the tokens after which a repetition could apply to the anchor. */
  private static final Pattern START_ANCHOR = Pattern.compile("\\^(?![*?{+]|\\(\\?[^:]|\\\\Q)");

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher FLAG = CharMatcher.anyOf("imsU-");

  /** A group that is being read. A repetition applies to its last atom. */
  private static final class Group {
    long stateCount;
    long atomStateCount;
    long minLength;
    long atomMinLength;
    long minLengthOfEarlierBranches = MAX_STATE_COUNT;

    /** A loop is a repetition without a maximum. */
    int loopCount;

    boolean atomHasLoop;
    int branchCount;

    void addAtom(long newStateCount, long newMinLength) {
      stateCount += atomStateCount;
      minLength += atomMinLength;
      atomStateCount = newStateCount;
      atomMinLength = newMinLength;
      atomHasLoop = false;
    }

    /** Each optional copy takes one more state. */
    void repeatAtom(long minCount, long copyCount) {
      long optionalCount = Math.max(1, copyCount - minCount);
      atomStateCount = Math.min(MAX_STATE_COUNT, atomStateCount * copyCount + optionalCount);
      atomMinLength = Math.min(MAX_STATE_COUNT, atomMinLength * minCount);
    }

    void endBranch() {
      addAtom(1, 0);
      minLengthOfEarlierBranches = Math.min(minLengthOfEarlierBranches, minLength);
      minLength = 0;
      branchCount++;
    }
  }

  private final String regexp;
  private final Deque<Group> enclosingGroups = new ArrayDeque<>();
  private Group group = new Group();
  private int index;

  /** Whether a match can bypass a loop, or a part of one. */
  private boolean hasOptionalLoop;

  /** A first branch that starts with ^ is tried only once for each text. */
  private boolean isInAnchoredBranch;

  private RegexpSize(String regexp) {
    this.regexp = regexp;
    isInAnchoredBranch = START_ANCHOR.matcher(regexp).lookingAt();
    while (index < regexp.length()) {
      readToken();
    }
    while (!enclosingGroups.isEmpty()) {
      closeGroup();
    }
    endGroup();
  }

  public static long boundStateCount(String regexp) {
    boolean needsParsing = regexp.length() < MAX_STATE_COUNT && regexp.indexOf('}') >= 0;
    long stateCount = needsParsing ? new RegexpSize(regexp).group.stateCount : 0;
    return Math.min(Math.max(regexp.length(), stateCount), MAX_STATE_COUNT);
  }

  /** Returns a number of characters that every match has at least. */
  public static long getMinMatchLength(String regexp) {
    return regexp.length() < MAX_STATE_COUNT
        ? new RegexpSize(regexp).group.minLengthOfEarlierBranches
        : 0;
  }

  /**
   * Returns whether finding all matches may take quadratic time. For each short match, a loop such
   * as that of {@code a(.*b)?} can read the rest of the text in vain.
   */
  static boolean mayRescanText(String regexp) {
    RegexpSize size = new RegexpSize(regexp);
    return size.hasOptionalLoop && !size.isInAnchoredBranch;
  }

  private void readToken() {
    int character = regexp.codePointAt(index);
    index += Character.charCount(character);
    switch (character) {
      case '(' -> openGroup();
      case ')' -> closeGroup();
      case '|' -> startBranch();
      case '?' -> repeatAtom(0, 1);
      case '*' -> repeatAtom(0, -1);
      case '+' -> repeatAtom(1, -1);
      case '{' -> readRepetition();
      case '[' -> readClass();
      case '\\' -> readEscape();
      case '^', '$' -> group.addAtom(1, 0);
      default -> group.addAtom(1, 1);
    }
  }

  /** {@code maxCount} is -1 for a loop. */
  private void repeatAtom(long minCount, long maxCount) {
    // A loop at the end of the pattern cannot fail after it has read far.
    boolean endsPattern =
        enclosingGroups.isEmpty() && (index == regexp.length() || regexp.charAt(index) == '|');
    boolean isLoop = maxCount < 0 && !endsPattern;
    hasOptionalLoop |= group.atomHasLoop || (isLoop && group.atomStateCount > 1);
    group.loopCount += isLoop ? 1 : 0;
    group.repeatAtom(minCount, Math.max(1, Math.max(minCount, maxCount)));
  }

  private void startBranch() {
    group.endBranch();
    if (isInAnchoredBranch && enclosingGroups.isEmpty()) {
      isInAnchoredBranch = false;
      hasOptionalLoop = false;
      group.branchCount = 0;
      group.loopCount = 0;
    }
  }

  private void endGroup() {
    group.endBranch();
    hasOptionalLoop |= group.branchCount > 1 && group.loopCount > 0;
  }

  private void openGroup() {
    if (skipText("?P<") || skipText("?<")) {
      skipPast(">");
    } else if (skipText("?")) {
      skipWhile(FLAG, Integer.MAX_VALUE);
      if (skipText(")")) {
        return; // Flags are no atom, so a repetition after them applies to the previous one.
      }
      var _ = skipText(":");
    }
    enclosingGroups.push(group);
    group = new Group();
  }

  private void closeGroup() {
    if (!enclosingGroups.isEmpty()) {
      Group inner = group;
      endGroup();
      group = enclosingGroups.pop();
      group.addAtom(inner.stateCount + 2, inner.minLengthOfEarlierBranches);
      group.loopCount += inner.loopCount;
      group.atomHasLoop = inner.loopCount > 0;
    }
  }

  private void readRepetition() {
    int start = index;
    long minCount = readCount();
    long maxCount = skipText(",") ? readCount() : minCount;
    if (minCount >= 0 && skipText("}")) {
      repeatAtom(minCount, maxCount);
    } else {
      index = start;
      group.addAtom(1, 1);
    }
  }

  /** Returns -1 if no number follows. RE2/J reads a count with a leading zero as text. */
  private long readCount() {
    int start = index;
    skipWhile(DIGIT, 9);
    if (index == start || (index > start + 1 && regexp.charAt(start) == '0')) {
      index = start;
      return -1;
    }
    return Long.parseLong(regexp, start, index, 10);
  }

  private void readClass() {
    var _ = skipText("^");
    boolean isFirst = true;
    while (index < regexp.length() && (isFirst || !skipText("]"))) {
      isFirst = false;
      if (regexp.startsWith("[:", index) && regexp.indexOf(":]", index) >= 0) {
        skipPast(":]");
      } else {
        skipClassCharacter();
        if (!regexp.startsWith("-]", index) && skipText("-")) {
          skipClassCharacter();
        }
      }
    }
    group.addAtom(1, 1);
  }

  private void skipClassCharacter() {
    var _ = skipText("\\");
    skipWhile(CharMatcher.any(), 1);
  }

  private void readEscape() {
    if (index == regexp.length()) {
      return;
    }
    int character = regexp.codePointAt(index);
    index += Character.charCount(character);
    switch (character) {
      case 'Q' -> {
        while (index < regexp.length() && !skipText("\\E")) {
          index += Character.charCount(regexp.codePointAt(index));
          group.addAtom(1, 1);
        }
        return;
      }
      case 'p', 'P', 'x' -> {
        if (skipText("{")) {
          skipPast("}");
        } else {
          skipWhile(CharMatcher.any(), character == 'x' ? 2 : 1);
        }
      }
      case '0', '1', '2', '3', '4', '5', '6', '7' -> skipWhile(CharMatcher.inRange('0', '7'), 2);
      default -> {}
    }
    group.addAtom(1, "AbBz".indexOf(character) >= 0 ? 0 : 1);
  }

  private boolean skipText(String text) {
    boolean isNext = regexp.startsWith(text, index);
    index += isNext ? text.length() : 0;
    return isNext;
  }

  private void skipPast(String text) {
    int start = regexp.indexOf(text, index);
    index = start < 0 ? regexp.length() : start + text.length();
  }

  private void skipWhile(CharMatcher matcher, int maxCount) {
    int start = index;
    while (index < regexp.length()
        && index - start < maxCount
        && matcher.matches(regexp.charAt(index))) {
      index++;
    }
  }
}
