package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import io.yardmaster.ingest.format.RecordedRows.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the reader with Jackson, on random and on damaged documents. */
class JsonPropertyTest {
  private static final int SEED_COUNT = 3_000;
  private static final ObjectMapper JACKSON = new ObjectMapper();
  private static final JsonNodeFactory NODES = JACKSON.getNodeFactory();

  private record Sample(InputFormat format, byte[] body, List<Row> rows) {}

  @Test
  void readsTheRowsThatJacksonWrote() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Sample sample = createSample(random, /* byLine= */ seed % 2 == 0);

      RecordedRows result =
          RecordedRows.readBody(sample.format(), sample.body(), 1 << random.nextInt(14));

      assertThat(result.failure).as("seed=%d", seed).isNull();
      assertThat(result.rejections).as("seed=%d", seed).isEmpty();
      assertThat(result.rows).as("seed=%d", seed).isEqualTo(sample.rows());
    }
  }

  @Test
  void failsExactlyIfJacksonRefusesTheDamagedBody() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Sample sample = createSample(random, /* byLine= */ false);
      byte[] body = RecordedRows.damageBody(sample.body(), random);

      RecordedRows result = RecordedRows.readBody(sample.format(), body, 1 << random.nextInt(14));

      assertThat(result.failure == null).as("seed=%d", seed).isEqualTo(isValid(body));
    }
  }

  @Test
  void readsFieldsAmongMoreKeysThanItCaches() throws IOException {
    StringBuilder body = new StringBuilder();
    List<Row> rows = new ArrayList<>();
    for (int line = 1; line <= 5_000; line++) {
      String name = RecordedRows.NAMES.get(line < 4_000 ? 0 : 1);
      body.append("{\"other%d\":0,\"%s\":%d}\n".formatted(line, name, line));
      List<String> values = new ArrayList<>(Collections.nCopies(3, RecordedRows.MISSING));
      values.set(RecordedRows.NAMES.indexOf(name), Integer.toString(line));
      rows.add(new Row(line, values));
    }
    InputFormat format = new InputFormat.Json(null, false, JsonPath.ROOT, List.of());

    assertThat(RecordedRows.readBody(format, body.toString().getBytes(UTF_8), 4_096).rows)
        .isEqualTo(rows);
  }

  private static boolean isValid(byte[] body) throws IOException {
    try (JsonParser parser = JACKSON.createParser(new String(body, UTF_8))) {
      while (parser.nextToken() != null) {
        parser.finishToken();
      }
      return Utf8.isWellFormed(body);
    } catch (JsonProcessingException _) {
      return false;
    }
  }

  private static Sample createSample(Random random, boolean byLine) throws IOException {
    StringBuilder body = new StringBuilder();
    List<Row> rows = new ArrayList<>();
    for (int rowCount = random.nextInt(1, 8); rowCount > 0; rowCount--) {
      List<String> keys = new ArrayList<>(RecordedRows.NAMES);
      keys.add("unknown \"" + random.nextInt(100));
      if (random.nextBoolean()) {
        Collections.shuffle(keys, random);
      }
      ObjectNode row = NODES.objectNode();
      keys.subList(0, random.nextInt(2, 5)).forEach(key -> row.set(key, createValue(random, 0)));
      rows.add(
          new Row(
              body.toString().lines().count() + 1,
              RecordedRows.NAMES.stream().map(name -> formatValue(row.get(name))).toList()));
      ObjectWriter writer =
          byLine || random.nextBoolean()
              ? JACKSON.writer()
              : JACKSON.writerWithDefaultPrettyPrinter();
      writer = random.nextBoolean() ? writer : writer.with(JsonWriteFeature.ESCAPE_NON_ASCII);
      body.append(writer.writeValueAsString(row)).append(random.nextBoolean() ? "\n" : "\r\n");
    }
    return new Sample(
        new InputFormat.Json(byLine ? "\n" : null, false, JsonPath.ROOT, List.of()),
        body.toString().getBytes(UTF_8),
        rows);
  }

  private static String formatValue(JsonNode value) {
    if (value == null) {
      return RecordedRows.MISSING;
    }
    return value.isNull() || value.isTextual() ? value.textValue() : value.toString();
  }

  private static JsonNode createValue(Random random, int depth) {
    return switch (random.nextInt(depth < 2 ? 8 : 6)) {
      case 0 -> NODES.nullNode();
      case 1 -> NODES.booleanNode(random.nextBoolean());
      case 2 -> NODES.numberNode(random.nextLong() >> random.nextInt(64));
      case 3 -> NODES.numberNode(random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20)));
      case 4, 5 -> NODES.textNode(createText(random));
      case 6 -> {
        ArrayNode array = NODES.arrayNode();
        for (int count = random.nextInt(4); count > 0; count--) {
          array.add(createValue(random, depth + 1));
        }
        yield array;
      }
      default -> NODES.objectNode().set(createText(random), createValue(random, depth + 1));
    };
  }

  private static String createText(Random random) {
    return RecordedRows.createText(random, "\"", "\\", "/", "\n", "\t", "\37", "\177", "}");
  }
}
