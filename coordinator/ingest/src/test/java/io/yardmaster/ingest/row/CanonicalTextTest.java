package io.yardmaster.ingest.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CanonicalTextTest {
  private static final String ALPHABET = "0001223456789999-+.:/ TeEZdx\u0011\u0014é";
  private static final List<ZoneId> TIME_ZONES =
      Stream.of("UTC", "Europe/Dublin", "-08:00", "Asia/Kolkata").map(ZoneId::of).toList();

  static Stream<Arguments> listSamples() {
    return Stream.of(
        Arguments.of(Types.BOOLEAN, "1"),
        Arguments.of(Types.BOOLEAN, "True"),
        Arguments.of(Types.BOOLEAN, "false"),
        Arguments.of(Types.TINYINT, "-127"),
        Arguments.of(Types.INT, "2147483647"),
        Arguments.of(Types.INT, "-1234567"),
        Arguments.of(Types.createDecimal(7, 2), "-98765.43"),
        Arguments.of(Types.createDecimal(3, 1), "0.5"),
        Arguments.of(Types.createDecimal(9, 6), "9.876543"),
        Arguments.of(Types.createDecimal(9, 7), "9.876543"),
        Arguments.of(Types.BIGINT, "9223372036854775807"),
        Arguments.of(Types.createDecimal(6, 2), "-9999.994"),
        Arguments.of(Types.createDecimal(5, 0), "99999.4"),
        Arguments.of(Types.createDecimal(18, 18), "0.9999999999999999994"),
        Arguments.of(Types.createDecimal(19, 1), "922337203685477580.7"),
        Arguments.of(Types.createDecimal(38, 9), "999999999.12345678"),
        Arguments.of(Types.FLOAT, "3.4028235e38"),
        Arguments.of(Types.FLOAT, "-0.1"),
        Arguments.of(Types.DOUBLE, "-53.349804999999996"),
        Arguments.of(Types.DOUBLE, "1.7976931348623157E+308"),
        Arguments.of(Types.DOUBLE, "-9007199.254740"),
        Arguments.of(Types.DOUBLE, "4e-32"),
        Arguments.of(Types.DATE, "2000-02-29"),
        Arguments.of(Types.DATETIME, "1969-12-31 23:59:59"),
        Arguments.of(Types.DATETIME, "0000-01-01T00:00:00.12345"),
        Arguments.of(Types.DATETIME, "9999-12-31 23:59:59.4999995"),
        Arguments.of(Types.DATETIME, "2026-03-29T00:59:59.999Z"),
        Arguments.of(Types.DATETIME, "0000-01-01T10:00:00.5+09:30"),
        Arguments.of(Types.DATETIME, "9999-12-31T10:00:00-09:00"));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void agreesWithColumnValuesOnEveryMutationThatItAccepts(DataType type, String sample) {
    Random random = new Random(1);
    assertThat(parseSlot(sample, type, 6, TIME_ZONES.getFirst(), random))
        .isNotEqualTo(CanonicalText.UNPARSED);

    for (int index = 0; index < 50_000; index++) {
      String text = mutateText(sample, random);
      int precision = random.nextInt(7);
      ZoneId timeZone = TIME_ZONES.get(random.nextInt(TIME_ZONES.size()));
      long slot = parseSlot(text, type, precision, timeZone, random);
      if (slot != CanonicalText.UNPARSED) {
        ColumnDefinition.Builder column =
            ColumnDefinition.newBuilder()
                .setColumn(Column.newBuilder().setType(type))
                .setDatetimePrecision(precision);
        assertThat(Vector.wrap(type, new long[] {slot}).getObject(0))
            .as("text=%s, precision=%d, timeZone=%s", text, precision, timeZone)
            .isEqualTo(ColumnValues.convertValue(text, Types.STRING, column, timeZone));
      }
    }
  }

  @Test
  void parsesEachDateAsIfItWereTheFirst() {
    Random random = new Random(1);
    CanonicalText sharedParser = new CanonicalText(Types.DATE, 0, TIME_ZONES.getFirst());

    for (int index = 0; index < 20_000; index++) {
      int year = List.of(1900, 1970, 2000).get(random.nextInt(3));
      int month = List.of(0, 1, 2, 4, 13).get(random.nextInt(5));
      int day = random.nextInt(33);
      String text = "%d-%02d-%02d".formatted(year, month, day);
      boolean isValid = month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day);

      assertThat(sharedParser.parseSlot((text + ALPHABET).getBytes(UTF_8), 0, text.length()))
          .as("index=%d, text=%s", index, text)
          .isEqualTo(
              isValid ? LocalDate.of(year, month, day).toEpochDay() : CanonicalText.UNPARSED);
    }
  }

  /** Inserts, replaces or deletes up to three characters. */
  private static String mutateText(String sample, Random random) {
    StringBuilder text = new StringBuilder(sample);
    for (int editCount = random.nextInt(1, 4); editCount > 0; editCount--) {
      int position = random.nextInt(text.length() + 1);
      int letterIndex = random.nextInt(ALPHABET.length());
      text.replace(
          position,
          position + random.nextInt(2),
          ALPHABET.substring(letterIndex, letterIndex + random.nextInt(2)));
    }
    return text.toString();
  }

  /** Surrounds the text with bytes that could continue it. */
  private static long parseSlot(
      String text, DataType type, int datetimePrecision, ZoneId timeZone, Random random) {
    String padding = ALPHABET.substring(random.nextInt(ALPHABET.length())) + ALPHABET;
    return new CanonicalText(type, datetimePrecision, timeZone)
        .parseSlot(("9" + text + padding).getBytes(UTF_8), 1, 1 + text.getBytes(UTF_8).length);
  }
}
