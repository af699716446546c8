package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.format.InputFormat.QuoteHandling;
import io.yardmaster.ingest.format.InputFormat.Quoting;
import io.yardmaster.ingest.format.RecordedRows.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes random rows in random dialects, and reads them back. */
class CsvPropertyTest {
  private static final int SEED_COUNT = 3_000;

  private record Sample(InputFormat format, byte[] body, List<Row> rows) {}

  @Test
  void readsTheRowsThatWereWritten() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Sample sample = createSample(random);

      RecordedRows result =
          RecordedRows.readBody(sample.format(), sample.body(), 1 << random.nextInt(14));

      assertThat(result.failure).as("seed=%d", seed).isNull();
      assertThat(result.rejections).as("seed=%d", seed).isEmpty();
      assertThat(result.rows).as("seed=%d", seed).isEqualTo(sample.rows());
    }
  }

  @Test
  void readsDamagedBodyAlikeForEveryReadSize() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Sample sample = createSample(random);
      byte[] body = RecordedRows.damageBody(sample.body(), random);

      RecordedRows whole = RecordedRows.readBody(sample.format(), body, Integer.MAX_VALUE);
      RecordedRows split = RecordedRows.readBody(sample.format(), body, random.nextInt(1, 9));

      assertThat(split.rows).as("seed=%d", seed).isEqualTo(whole.rows);
      assertThat(split.rejections).as("seed=%d", seed).isEqualTo(whole.rejections);
      assertThat(split.failure).as("seed=%d", seed).isEqualTo(whole.failure);
    }
  }

  @Test
  void rejectsExactlyTheLinesThatAreNotUtf8() throws IOException {
    InputFormat format = new InputFormat.Csv(",", "\n", null, QuoteHandling.KEEP, 0, 0);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      byte[] text = ("x" + RecordedRows.createText(random)).getBytes(UTF_8);
      text[random.nextInt(text.length)] = (byte) random.nextInt('x', 256);
      byte[] body = Bytes.concat("1,2,".getBytes(UTF_8), text, "\né,é,é".getBytes(UTF_8));

      RecordedRows result = RecordedRows.readBody(format, body, 1 << random.nextInt(14));

      assertThat(result.rows).as("seed=%d", seed).hasSize(Utf8.isWellFormed(text) ? 2 : 1);
    }
  }

  @Test
  void convertsEveryRowOfLongColumnToItsText() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Object[] texts = new Object[random.nextInt(300)];
      Arrays.setAll(texts, _ -> random.nextInt(4) == 0 ? null : RecordedRows.createText(random));

      Vector converted = TextColumn.copyOf(Vector.of(Types.STRING, texts)).toVector();

      assertThat(IntStream.range(0, converted.size()).mapToObj(converted::getObject).toArray())
          .as("seed=%d", seed)
          .isEqualTo(texts);
    }
  }

  private static Sample createSample(Random random) {
    String separator = List.of(",", "\t", "|;", "¦").get(random.nextInt(4));
    String delimiter = List.of("\n", "\r\n", "\r", "#$").get(random.nextInt(4));
    char quote = "\"'þ".charAt(random.nextInt(3));
    Character escape = random.nextBoolean() ? null : "\\§".charAt(random.nextInt(2));
    Quoting quoting = new Quoting(quote, escape, /* explicitEscape= */ true);
    StringBuilder body = new StringBuilder();
    List<Row> rows = new ArrayList<>();
    for (int rowCount = random.nextInt(1, 12); rowCount > 0; rowCount--) {
      List<String> values = new ArrayList<>(List.of("key" + rowCount));
      StringJoiner line = new StringJoiner(separator).add(values.getFirst());
      while (values.size() < RecordedRows.NAMES.size()) {
        String plain = RecordedRows.createText(random, "\\", "x" + quote, "|", "#");
        String special =
            RecordedRows.createText(random, separator, delimiter, "\n", "\\N", "§", "" + quote);
        int choice = random.nextInt(5);
        values.add(choice == 0 ? null : choice < 3 ? plain : special);
        line.add(choice == 0 ? "\\N" : choice < 3 ? plain : quoteValue(special, quoting, random));
      }
      rows.add(new Row(Splitter.on(delimiter).splitToList(body).size(), values));
      body.append(line).append(rowCount > 1 || random.nextBoolean() ? delimiter : "");
    }
    return new Sample(
        new InputFormat.Csv(separator, delimiter, quoting, QuoteHandling.KEEP, 0, 0),
        body.toString().getBytes(UTF_8),
        rows);
  }

  private static String quoteValue(String value, Quoting quoting, Random random) {
    StringBuilder text = new StringBuilder().append(quoting.enclose());
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character == quoting.enclose()) {
        text.append(
            quoting.escape() == null || random.nextBoolean() ? character : quoting.escape());
      } else if (quoting.escape() != null && character == quoting.escape()) {
        text.append(character);
      }
      text.append(character);
    }
    return text.append(quoting.enclose()).toString();
  }
}
