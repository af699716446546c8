package io.yardmaster.ingest.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CanonicalTextTest {
  private static final String ALPHABET = "0001223456789999-+.:/ TeZ";

  static Stream<Arguments> listSamples() {
    return Stream.of(
        Arguments.of(Types.TINYINT, "-127"),
        Arguments.of(Types.INT, "2147483647"),
        Arguments.of(Types.BIGINT, "922337203685477580"),
        Arguments.of(Types.createDecimal(6, 2), "-9999.9"),
        Arguments.of(Types.createDecimal(38, 9), "999999999.12345678"),
        Arguments.of(Types.DATE, "2000-02-29"),
        Arguments.of(Types.DATETIME, "1969-12-31 23:59:59"),
        Arguments.of(Types.DATETIME, "0000-01-01T00:00:00.12345"));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void agreesWithEngineOnEveryMutationThatItAccepts(DataType type, String sample) {
    Random random = new Random(1);
    assertThat(parseSlot(sample, type, 6)).isNotEqualTo(CanonicalText.UNPARSED);

    for (int index = 0; index < 50_000; index++) {
      String text = mutateText(sample, random);
      long slot = parseSlot(text, type, 6);
      if (slot != CanonicalText.UNPARSED) {
        assertThat(Vector.wrap(type, new long[] {slot}).getObject(0))
            .as(text)
            .isEqualTo(TextCodec.parseExact(text, type));
      }
    }
  }

  @Test
  void leavesTimeThatNeedsRoundingUnparsed() {
    assertThat(parseSlot("2026-03-14 08:15:00.5", Types.DATETIME, 0))
        .isEqualTo(CanonicalText.UNPARSED);
    assertThat(parseSlot("2026-03-14 08:15:00.1235", Types.DATETIME, 3))
        .isEqualTo(CanonicalText.UNPARSED);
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

  private static long parseSlot(String text, DataType type, int datetimePrecision) {
    byte[] bytes = ("9" + text).getBytes(UTF_8);
    return CanonicalText.createParser(type, datetimePrecision).parseSlot(bytes, 1, bytes.length);
  }
}
