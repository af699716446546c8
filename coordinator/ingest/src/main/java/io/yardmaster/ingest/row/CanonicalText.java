package io.yardmaster.ingest.row;

import static io.yardmaster.engine.type.Decimals.getPowerOfTen;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.format.Words;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;

/**
 * Parses the usual spellings of numbers, booleans and times from padded bytes, without an object
 * for each value. It accepts a subset of what {@link ColumnValues} does, with the same results, and
 * refuses nothing: that class decides the rest. Not thread-safe.
 */
final class CanonicalText {
  static final long UNPARSED = Long.MIN_VALUE;

  private static final int DATE_LENGTH = "YYYY-MM-DD".length();
  private static final int DATETIME_LENGTH = "YYYY-MM-DD hh:mm:ss".length();
  private static final int OFFSET_LENGTH = "+hh:mm".length();
  private static final int MAX_OFFSET_HOURS = 17;
  private static final int MICROSECOND_DIGIT_COUNT = 6;
  private static final int NANOSECOND_DIGIT_COUNT = 9;
  private static final int MAX_LONG_DIGIT_COUNT = 19;
  private static final int MAX_EXACT_DOUBLE_DIGIT_COUNT = 15;
  private static final int MAX_NUMBER_LENGTH = 40;
  private static final int MAX_EXPONENT_LENGTH = "e-308".length();

  private static final long LOWER_CASE_BITS = Words.LOW_BITS * 0x20;
  private static final long POINT_DIGITS = (Words.LOW_BITS * '.') ^ Words.ZERO_DIGITS;
  private static final long TRUE_WORD = toWord("true");
  private static final long FALSE_WORD = toWord("false");
  private static final long MONTH_TEMPLATE = toWord("0000-00-");
  private static final long EPOCH_MONTH_DIGITS = toWord("1970-01-") ^ MONTH_TEMPLATE;
  private static final long MONTH_SEPARATORS = toWord("\0\0\0\0\177\0\0\177");
  private static final long TIME_TEMPLATE = toWord("00:00:00");
  private static final long TIME_SEPARATORS = toWord("\0\0\177\0\0\177\0\0");

  private final TypeKind kind;
  private final int scale;
  private final long maxMagnitude;
  private final int datetimePrecision;
  private final ZoneId timeZone;

  /** The lane of the point in a right-aligned word with {@link #scale} decimals; 0 without one. */
  private final long pointMask;

  /** The year and month of the last date, as {@link #parseDays} reads them. */
  private long lastMonthDigits = EPOCH_MONTH_DIGITS;

  /** The day before the first of that month. */
  private long lastMonthBaseDay = -1;

  private int lastMonthLength = Month.JANUARY.maxLength();

  /** {@code timeZone} is that to which a time with an offset is converted. */
  CanonicalText(DataType type, int datetimePrecision, ZoneId timeZone) {
    kind = type.getKind();
    scale = type.getScale();
    pointMask =
        scale > 0 && scale < Long.BYTES - 1 ? 0xFFL << ((Long.BYTES - 1 - scale) * Byte.SIZE) : 0;
    maxMagnitude = Types.getMaxLong(type);
    this.datetimePrecision = datetimePrecision;
    this.timeZone = timeZone;
  }

  /** Returns the slot in a vector of the text from {@code start}, or {@link #UNPARSED}. */
  long parseSlot(byte[] bytes, int start, int end) {
    if (start == end) {
      return UNPARSED;
    }
    return switch (kind) {
      case BOOLEAN -> parseBoolean(bytes, start, end);
      case TINYINT, SMALLINT, INT, BIGINT, DECIMAL -> parseExactNumber(bytes, start, end);
      case FLOAT, DOUBLE -> parseFloatingPoint(bytes, start, end);
      case DATE -> end - start == DATE_LENGTH ? parseDays(bytes, start) : UNPARSED;
      case DATETIME -> parseMicros(bytes, start, end);
      default -> UNPARSED;
    };
  }

  private static long parseBoolean(byte[] bytes, int start, int end) {
    if (end - start == 1) {
      return (bytes[start] | 1) == '1' ? bytes[start] & 1 : UNPARSED;
    }
    long word = (Words.readWord(bytes, start) | LOWER_CASE_BITS) & Words.maskBytes(end - start);
    return word == TRUE_WORD ? 1 : word == FALSE_WORD ? 0 : UNPARSED;
  }

  private long parseExactNumber(byte[] bytes, int start, int end) {
    // No branch depends on the sign, which is unpredictable.
    int signLength = ((Byte.toUnsignedInt(bytes[start]) ^ '-') - 1) >>> (Integer.SIZE - 1);
    long magnitude = parseShortUnscaled(bytes, start + signLength, end);
    if (magnitude < 0) {
      magnitude = parseUnscaled(bytes, start + signLength, end);
    }
    if (magnitude < 0 || magnitude > maxMagnitude) {
      return UNPARSED;
    }
    return (magnitude ^ -signLength) + signLength;
  }

  /**
   * Like {@link #parseUnscaled}, but only for one word that has exactly {@link #scale} decimals.
   */
  private long parseShortUnscaled(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length > Long.BYTES || length <= (scale == 0 ? 0 : scale + 1)) {
      return -1;
    }
    // The last byte moves to the last lane, and zeros precede the first.
    long digits = readDigits(bytes, start) << (Long.SIZE - Byte.SIZE * length);
    digits ^= pointMask & POINT_DIGITS;
    if (!matchesTemplate(digits, pointMask)) {
      return -1;
    }
    long integerMask = scale == 0 ? 0 : Long.lowestOneBit(pointMask) - 1;
    return combineDigits((digits & integerMask) << Byte.SIZE | (digits & ~integerMask));
  }

  /** Returns a negative number unless the text is digits, with a fraction only in a DECIMAL. */
  private long parseUnscaled(byte[] bytes, int start, int end) {
    int pointIndex = Words.skipDigits(bytes, start, end);
    int digitCount = pointIndex - start;
    // Nineteen digits fit an unsigned long, so an overflow is negative.
    if (digitCount == 0 || digitCount + scale > MAX_LONG_DIGIT_COUNT) {
      return -1;
    }
    long unscaled = parseDigits(bytes, start, digitCount) * getPowerOfTen(scale);
    if (pointIndex == end) {
      return unscaled;
    }
    int fractionLength = end - pointIndex - 1;
    if (kind != TypeKind.DECIMAL
        || bytes[pointIndex] != '.'
        || fractionLength > MAX_NUMBER_LENGTH
        || Words.skipDigits(bytes, pointIndex + 1, end) != end) {
      return -1;
    }
    boolean roundsUp = fractionLength > scale && bytes[pointIndex + 1 + scale] >= '5';
    return unscaled + parseFraction(bytes, pointIndex + 1, end, scale) + (roundsUp ? 1 : 0);
  }

  /** Returns the first {@code digitCount} digits of a fraction, which is padded with zeros. */
  private static long parseFraction(byte[] bytes, int start, int end, int digitCount) {
    int length = Math.min(end - start, digitCount);
    return length == 0 ? 0 : parseDigits(bytes, start, length) * getPowerOfTen(digitCount - length);
  }

  /** The range has 1 to 19 digits and nothing else. */
  private static long parseDigits(byte[] bytes, int start, int length) {
    int headLength = ((length - 1) & 7) + 1;
    long value = combineDigits(readDigits(bytes, start) << (Long.SIZE - Byte.SIZE * headLength));
    for (int index = headLength; index < length; index += Long.BYTES) {
      value = value * 100_000_000 + combineDigits(readDigits(bytes, start + index));
    }
    return value;
  }

  private static long readDigits(byte[] bytes, int offset) {
    return Words.readWord(bytes, offset) ^ Words.ZERO_DIGITS;
  }

  /** Returns the number that has one decimal digit in each lane, the most significant first. */
  private static long combineDigits(long digits) {
    long pairs = combinePairs(digits) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
  }

  /** Returns in each lane the number that its digit forms with the next one. */
  private static long combinePairs(long digits) {
    return digits * 10 + (digits >>> Byte.SIZE);
  }

  private static int getLane(long word, int index) {
    return (int) (word >>> (index * Byte.SIZE)) & 0xFF;
  }

  private long parseFloatingPoint(byte[] bytes, int start, int end) {
    int digitsStart = bytes[start] == '-' ? start + 1 : start;
    int pointIndex = Words.skipDigits(bytes, digitsStart, end);
    boolean hasPoint = pointIndex < end && bytes[pointIndex] == '.';
    int digitsEnd = hasPoint ? Words.skipDigits(bytes, pointIndex + 1, end) : pointIndex;
    // The library would also accept Java's suffixes and hexadecimal numbers, and throw otherwise.
    if (pointIndex == digitsStart
        || end - start > MAX_NUMBER_LENGTH
        || (digitsEnd < end && !isExponent(bytes, digitsEnd, end))) {
      return UNPARSED;
    }
    double value;
    if (kind == TypeKind.FLOAT) {
      value = JavaFloatParser.parseFloat(bytes, start, end - start);
    } else if (digitsEnd < end || end - digitsStart > MAX_EXACT_DOUBLE_DIGIT_COUNT) {
      value = JavaDoubleParser.parseDouble(bytes, start, end - start);
    } else {
      // Both operands are exact, so the quotient is the nearest double.
      int fractionLength = hasPoint ? end - pointIndex - 1 : 0;
      long divisor = getPowerOfTen(fractionLength);
      long digits =
          parseDigits(bytes, digitsStart, pointIndex - digitsStart) * divisor
              + parseFraction(bytes, end - fractionLength, end, fractionLength);
      value = (double) digits / (double) divisor * (digitsStart == start ? 1 : -1);
    }
    // The bits of -0.0 equal UNPARSED, so that value takes the general rules too.
    return Double.isFinite(value) ? Double.doubleToRawLongBits(value) : UNPARSED;
  }

  private static boolean isExponent(byte[] bytes, int start, int end) {
    int digitsStart = start + (bytes[start + 1] == '-' || bytes[start + 1] == '+' ? 2 : 1);
    return (bytes[start] | 0x20) == 'e'
        && end - start <= MAX_EXPONENT_LENGTH
        && digitsStart < end
        && Words.skipDigits(bytes, digitsStart, end) == end;
  }

  private long parseMicros(byte[] bytes, int start, int end) {
    if (end - start < DATETIME_LENGTH
        || (bytes[start + DATE_LENGTH] != ' ' && bytes[start + DATE_LENGTH] != 'T')) {
      return UNPARSED;
    }
    long days = parseDays(bytes, start);
    long digits = Words.readWord(bytes, start + DATE_LENGTH + 1) ^ TIME_TEMPLATE;
    long pairs = combinePairs(digits);
    int hour = getLane(pairs, 0);
    int minute = getLane(pairs, 3);
    int second = getLane(pairs, 6);
    if (days == UNPARSED
        || !matchesTemplate(digits, TIME_SEPARATORS)
        || hour >= 24
        || minute >= 60
        || second >= 60) {
      return UNPARSED;
    }
    long micros =
        days * Dates.MICROS_PER_DAY
            + ((hour * 60L + minute) * 60 + second) * Dates.MICROS_PER_SECOND;
    return end - start == DATETIME_LENGTH
        ? micros
        : applySuffix(micros, bytes, start + DATETIME_LENGTH, end);
  }

  /** Applies the fraction and the offset that follow the seconds. */
  private long applySuffix(long secondMicros, byte[] bytes, int start, int end) {
    long micros = secondMicros;
    int index = start;
    if (bytes[start] == '.') {
      index = Words.skipDigits(bytes, start + 1, end);
      if (index == start + 1 || index - start - 1 > NANOSECOND_DIGIT_COUNT) {
        return UNPARSED;
      }
      micros += parseFraction(bytes, start + 1, index, MICROSECOND_DIGIT_COUNT);
    }
    if (index < end) {
      long offsetSeconds = parseOffsetSeconds(bytes, index, end);
      if (offsetSeconds == UNPARSED) {
        return UNPARSED;
      }
      Instant instant =
          Instant.ofEpochSecond(secondMicros / Dates.MICROS_PER_SECOND - offsetSeconds);
      micros +=
          (timeZone.getRules().getOffset(instant).getTotalSeconds() - offsetSeconds)
              * Dates.MICROS_PER_SECOND;
    }
    long rounded = ColumnValues.roundMicros(micros, datetimePrecision);
    return micros < Dates.MIN_MICROS || rounded > Dates.MAX_MICROS ? UNPARSED : rounded;
  }

  private static long parseOffsetSeconds(byte[] bytes, int start, int end) {
    if (end - start == 1 && bytes[start] == 'Z') {
      return 0;
    }
    long digits =
        (Words.readWord(bytes, start + 1) ^ TIME_TEMPLATE) & Words.maskBytes(OFFSET_LENGTH - 1);
    int hours = getLane(combinePairs(digits), 0);
    int minutes = getLane(combinePairs(digits), 3);
    if (end - start != OFFSET_LENGTH
        || (bytes[start] != '+' && bytes[start] != '-')
        || !matchesTemplate(digits, TIME_SEPARATORS)
        || hours > MAX_OFFSET_HOURS
        || minutes >= 60) {
      return UNPARSED;
    }
    return (hours * 60L + minutes) * (bytes[start] == '-' ? -60 : 60);
  }

  private long parseDays(byte[] bytes, int start) {
    long digits = Words.readWord(bytes, start) ^ MONTH_TEMPLATE;
    long dayDigits = readDigits(bytes, start + Long.BYTES) & Words.maskBytes(2);
    int day = getLane(combinePairs(dayDigits), 0);
    boolean isValid =
        (digits == lastMonthDigits || trySetLastMonth(digits))
            && matchesTemplate(dayDigits, 0)
            && day >= 1
            && day <= lastMonthLength;
    return isValid ? lastMonthBaseDay + day : UNPARSED;
  }

  private boolean trySetLastMonth(long digits) {
    long pairs = combinePairs(digits);
    int year = getLane(pairs, 0) * 100 + getLane(pairs, 2);
    int month = getLane(pairs, 5);
    if (!matchesTemplate(digits, MONTH_SEPARATORS) || month < 1 || month > 12) {
      return false;
    }
    LocalDate firstDay = LocalDate.of(year, month, 1);
    lastMonthDigits = digits;
    lastMonthBaseDay = firstDay.toEpochDay() - 1;
    lastMonthLength = firstDay.lengthOfMonth();
    return true;
  }

  /**
   * {@code difference} is a word XOR a template that has the digit 0 outside {@code separators}.
   */
  private static boolean matchesTemplate(long difference, long separators) {
    return Words.matchBelow(difference, 10) == Words.HIGH_BITS && (difference & separators) == 0;
  }

  private static long toWord(String text) {
    long word = 0;
    for (int index = 0; index < text.length(); index++) {
      word |= (long) text.charAt(index) << (index * Byte.SIZE);
    }
    return word;
  }
}
