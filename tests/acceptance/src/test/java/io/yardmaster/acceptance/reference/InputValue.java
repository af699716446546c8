package io.yardmaster.acceptance.reference;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A generated value as a client spells it. Many are invalid, or at the limit of a type.
 *
 * @param quoted whether SQL and JSON send it as a string
 * @param referenceSql the same value for MariaDB, which reads no offsets
 */
record InputValue(String text, boolean quoted, String referenceSql) {
  private static final List<String> LIMITS =
      List.of(
          ("0 1 127 128 2147483647 2147483648 9007199254740992 9007199254740993 16777217 0.005"
                  + " 9223372036854775807 9223372036854775808 9999999999.994 9999999999.995 2.5")
              .split(" "));
  private static final List<String> MALFORMED_NUMBERS =
      List.of("NaN", "inf", "-Infinity", "1,5", "1 000", "12kg", "0x1F", "--1", "1e999", "\u0663");
  private static final List<String> MALFORMED_TIMES =
      List.of("2025-02-29", "2026-13-01", "2026-03-05 24:00:00", "0000-00-00", "soon");

  static InputValue generateNumber(RandomGenerator random, int maxDigitCount) {
    if (random.nextInt(10) == 0) {
      return ofText(choose(random, MALFORMED_NUMBERS));
    }
    String magnitude =
        random.nextInt(4) == 0
            ? choose(random, LIMITS)
            : generateDigits(random, maxDigitCount)
                + choose(random, List.of("", "", "", ".0", "." + generateDigits(random, 8)));
    // An unquoted exponent makes a DOUBLE in SQL, but not in a file.
    boolean hasExponent = random.nextInt(8) == 0 && magnitude.length() < 8;
    String text =
        choose(random, List.of("", "", "", "-", "-", "+", "00"))
            + magnitude
            + (hasExponent ? "e" + random.nextInt(-3, 4) : "");
    return hasExponent || random.nextBoolean() ? ofText(text) : new InputValue(text, false, text);
  }

  static InputValue generateTime(RandomGenerator random) {
    if (random.nextInt(10) == 0) {
      return ofText(choose(random, MALFORMED_TIMES));
    }
    // Outside these years, MariaDB's convert_tz returns its argument.
    String date =
        choose(random, List.of("%d-%02d-%02d", "%d-%02d-%02d", "%d/%d/%d"))
            .formatted(
                random.nextInt(1971, 2038),
                random.nextInt(1, 13),
                choose(random, List.of(1, 28, 31)));
    String time =
        choose(
            random,
            List.of("", "00:00:00", "9:05", "13:05:09", "23:59:59." + generateDigits(random, 6)));
    if (time.isEmpty()) {
      return ofText(random.nextBoolean() ? date : date.replace("-", ""));
    }
    String local = date + choose(random, List.of(" ", "T")) + time;
    String offset = choose(random, List.of("", "", "", "Z", "+08:00", "-03:30"));
    return offset.isEmpty()
        ? ofText(local)
        : new InputValue(
            local + offset,
            true,
            "convert_tz('%s', '%s', '+00:00')".formatted(local, offset.replace("Z", "+00:00")));
  }

  String toSql() {
    return quoted ? "'" + text + "'" : text;
  }

  String toJson() {
    return quoted || text.matches("(\\+|-?0\\d).*") ? '"' + text + '"' : text;
  }

  private static InputValue ofText(String text) {
    return new InputValue(text, true, "'" + text + "'");
  }

  private static String generateDigits(RandomGenerator random, int maxCount) {
    return random
        .ints(random.nextInt(maxCount) + 1, random.nextInt(4) == 0 ? 9 : 0, 10)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining());
  }

  private static <T> T choose(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
