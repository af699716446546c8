package io.yardmaster.engine.type;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Parses the <i>date and time</i> of FUNCTIONS.md. A missing field is read as -1, which {@code
 * java.time} refuses like any other value out of range.
 */
final class DateTimeParser {
  private static final String DATE_SEPARATORS = "-/.";

  private DateTimeParser() {}

  /** Returns null unless all of {@code text} is a valid date, with or without a time. */
  static @Nullable LocalDateTime parse(String text) {
    TextScanner scanner = new TextScanner(text);
    try {
      LocalDateTime dateTime =
          switch (scanner.countDigits(15)) {
            case 4 -> readDelimited(scanner);
            case 8 -> readCompactDate(scanner).atStartOfDay();
            case 14 ->
                readCompactDate(scanner)
                    .atTime(
                        scanner.readInteger(2),
                        scanner.readInteger(2),
                        scanner.readInteger(2),
                        readNanos(scanner));
            default -> null;
          };
      return scanner.isAtEnd() ? dateTime : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static LocalDate readCompactDate(TextScanner scanner) {
    return LocalDate.of(scanner.readInteger(4), scanner.readInteger(2), scanner.readInteger(2));
  }

  private static LocalDateTime readDelimited(TextScanner scanner) {
    LocalDate date =
        LocalDate.of(
            scanner.readInteger(4),
            readField(scanner, DATE_SEPARATORS),
            readField(scanner, DATE_SEPARATORS));
    if (!scanner.skipOneOf(" T")) {
      return date.atStartOfDay();
    }
    int hour = scanner.readInteger(2);
    int minute = readField(scanner, ":");
    return scanner.isAtEnd()
        ? date.atTime(hour, minute)
        : date.atTime(hour, minute, readField(scanner, ":"), readNanos(scanner));
  }

  private static int readField(TextScanner scanner, String separators) {
    return scanner.skipOneOf(separators) ? scanner.readInteger(2) : -1;
  }

  private static int readNanos(TextScanner scanner) {
    return scanner.skipOneOf(".") ? scanner.readMicroseconds() * 1000 : 0;
  }
}
