package io.yardmaster.ingest.format;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import io.yardmaster.ingest.format.JsonPath.Index;
import io.yardmaster.ingest.format.JsonPath.Member;
import io.yardmaster.ingest.format.JsonPath.Step;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the fields of a row from a token stream in one pass, by walking a trie of their paths.
 * Numbers keep their exact text, and an object or array becomes its JSON text.
 */
final class JsonFieldExtractor {
  private static final int MAX_TRACKED_UNKNOWN_KEYS = 1024;
  private static final int MAX_COMPARED_KEY_LENGTH = 256;
  private static final int MIN_SIMILAR_NAME_LENGTH = 4;
  private static final LevenshteinDistance TWO_EDITS = new LevenshteinDistance(2);

  private static final class TrieNode {
    final Map<Step, TrieNode> children = new HashMap<>();
    final List<Integer> fieldIndexes = new ArrayList<>(1);
    boolean isFormerName;
  }

  private final RowConsumer consumer;
  private final List<JsonPath> paths;
  private final boolean matchesByName;
  private final TrieNode root = new TrieNode();
  private final TextRow row;
  private final BitSet fieldsByFormerName = new BitSet(0);
  private final List<String> unknownKeys = new ArrayList<>();
  private final Map<String, int[]> similarFieldsByKey = new HashMap<>();
  private InputFields fields;
  private @Nullable String rejectionReason;

  JsonFieldExtractor(InputFields fields, List<JsonPath> paths, RowConsumer consumer) {
    this.consumer = consumer;
    this.fields = fields;
    this.paths = paths;
    matchesByName = paths.isEmpty();
    row = new TextRow(fields.getCount());
    for (int i = 0; i < (matchesByName ? fields.getCount() : paths.size()); i++) {
      TrieNode node = root;
      for (Step step :
          matchesByName ? List.of(toStep(fields.names().get(i))) : paths.get(i).steps()) {
        node = node.children.computeIfAbsent(step, _ -> new TrieNode());
      }
      node.fieldIndexes.add(i);
      if (!matchesByName
          && Iterables.getLast(paths.get(i).steps(), null) instanceof Member(String key)
          && InputFields.isDeleteMarker(key)) {
        consumer.declareDeleteMarker(i);
      }
    }
  }

  /** Consumes the whole value at the parser's current token, also if it is not a valid row. */
  TextRow extractRow(JsonParser parser) throws IOException, InvalidRowException {
    row.clear();
    fieldsByFormerName.clear();
    unknownKeys.clear();
    rejectionReason = null;
    visitValue(parser, root);
    checkRow();
    return row;
  }

  /** Returns the fields of the last row, for the error log. */
  String describeRow() {
    return IntStream.range(0, fields.getCount())
        .filter(row::isPresent)
        .mapToObj(index -> fields.names().get(index) + "=" + row.getValue(index))
        .toList()
        .toString();
  }

  private Step toStep(String key) {
    return new Member(matchesByName ? key.toLowerCase(Locale.ROOT) : key);
  }

  /** Most keys are in lower case already. */
  private @Nullable TrieNode findMember(TrieNode node, String key) {
    TrieNode child = node.children.get(new Member(key));
    return child == null ? node.children.get(toStep(key)) : child;
  }

  private @Nullable TrieNode resolveKey(String key) {
    RowConsumer.ResolvedField field = consumer.resolveKey(key).orElse(null);
    if (field == null) {
      return null;
    }
    fields = field.fields();
    row.growTo(fields.getCount());
    similarFieldsByKey.clear();
    TrieNode node = new TrieNode();
    node.fieldIndexes.add(field.index());
    node.isFormerName = field.isFormerName();
    root.children.put(toStep(key), node);
    return node;
  }

  private void visitValue(JsonParser parser, @Nullable TrieNode node) throws IOException {
    if (node == null) {
      parser.skipChildren();
      return;
    }
    if (node.fieldIndexes.isEmpty()) {
      visitChildren(parser, node);
      return;
    }
    JsonToken token = parser.currentToken();
    String text;
    if (token.isStructStart()) {
      text = copyStructure(parser);
      if (!node.children.isEmpty()) {
        try (JsonParser copy = JsonRowReader.FACTORY.createParser(text)) {
          copy.nextToken();

          String earlierMarker = row.getUnreadDeleteMarker();
          visitChildren(copy, node);
          if (node.fieldIndexes.stream().anyMatch(consumer::treatsMarkerAsData)) {
            row.setUnreadDeleteMarker(earlierMarker);
          }
        }
      }
    } else {
      text = token == JsonToken.VALUE_NULL ? null : parser.getText();
    }
    for (int fieldIndex : node.fieldIndexes) {
      if (node.isFormerName && row.isPresent(fieldIndex)) {
        continue;
      }
      boolean isRepeated = row.isPresent(fieldIndex) && !fieldsByFormerName.get(fieldIndex);
      fieldsByFormerName.set(fieldIndex, node.isFormerName);
      if (isRepeated) {
        rejectionReason =
            "several keys match column %s; choose one in the header jsonpaths"
                .formatted(fields.names().get(fieldIndex));
      } else if (text != null && hasUnpairedSurrogate(text)) {
        rejectionReason =
            "column %s has a value with an unpaired surrogate"
                .formatted(fields.names().get(fieldIndex));
      }
      row.setJsonValue(
          fieldIndex,
          text == null ? null : new JsonValue(token, text),
          fields.targets().get(fieldIndex));
    }
    checkLength(row.getLength());
  }

  private void visitChildren(JsonParser parser, TrieNode node) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        TrieNode child = findMember(node, key);
        if (child == null && node == root && matchesByName) {
          child = resolveKey(key);
        }
        if (child == null
            && unknownKeys.size() < MAX_TRACKED_UNKNOWN_KEYS
            && key.length() <= MAX_COMPARED_KEY_LENGTH) {
          unknownKeys.add(key);
        }
        parser.nextToken();
        if (child == null && marksDeletion(key, parser)) {
          row.setUnreadDeleteMarker(key);
        }
        visitValue(parser, child);
      }
    } else if (parser.isExpectedStartArrayToken()) {
      for (int i = 0; parser.nextToken() != JsonToken.END_ARRAY; i++) {
        visitValue(parser, node.children.get(new Index(i)));
      }
    }
  }

  /** A delete that is loaded as a row would overwrite the stored values with NULL. */
  static boolean marksDeletion(String key, JsonParser parser) throws IOException {
    return InputFields.isDeleteMarker(key) && InputFields.marksDeletion(parser.getText());
  }

  private static String copyStructure(JsonParser parser) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JsonRowReader.FACTORY.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        checkLength(text.getBuffer().length());
      } while (depth > 0 && parser.nextToken() != null);
    }
    return text.toString();
  }

  private static boolean hasUnpairedSurrogate(String text) {
    try {
      int _ = Utf8.encodedLength(text);
      return false;
    } catch (IllegalArgumentException _) {
      return true;
    }
  }

  private static void checkLength(int length) throws StreamConstraintsException {
    if (length > TextRow.MAX_BYTES) {
      throw new StreamConstraintsException("the row exceeds maxRowBytes=" + TextRow.MAX_BYTES);
    }
  }

  /**
   * Senders omit NULL fields and add fields of their own, so neither is an error alone. An unknown
   * key that resembles a missing column is a misspelling, which would silently load NULL.
   */
  private void checkRow() throws InvalidRowException {
    if (row.isEmpty()) {
      throw new InvalidRowException(
          "the JSON value with the keys %s has none of the fields %s; check jsonpaths and json_root"
              .formatted(
                  abbreviateText(unknownKeys.toString()),
                  abbreviateText(fields.names().toString())));
    }
    if (rejectionReason != null) {
      throw new InvalidRowException(rejectionReason);
    }
    if (!matchesByName) {
      checkKeyPaths();
      return;
    }
    if (similarFieldsByKey.size() > MAX_TRACKED_UNKNOWN_KEYS) {
      similarFieldsByKey.clear();
    }
    for (String key : unknownKeys) {
      for (int fieldIndex : similarFieldsByKey.computeIfAbsent(key, this::findSimilarFields)) {
        if (!row.isPresent(fieldIndex)) {
          throw new InvalidRowException(
              ("column %s is missing, and the unknown key \"%s\" resembles it; correct the key, or"
                      + " map keys to columns with the header jsonpaths")
                  .formatted(fields.names().get(fieldIndex), key));
        }
      }
    }
  }

  /** Paths are case-sensitive, and rows without their key would replace each other. */
  private void checkKeyPaths() throws InvalidRowException {
    for (int fieldIndex : consumer.findMissingKeyFields(row)) {
      for (Step step : paths.get(fieldIndex).steps()) {
        for (String key : unknownKeys) {
          if (step instanceof Member(String name)
              && name.equalsIgnoreCase(key)
              && !name.equals(key)) {
            throw new InvalidRowException(
                "key field %s is missing, and the unknown key \"%s\" differs from \"%s\" in its path only in letter case; correct the header jsonpaths"
                    .formatted(fields.names().get(fieldIndex), key, name));
          }
        }
      }
    }
  }

  private int[] findSimilarFields(String key) {
    String normalizedKey = InputFields.normalizeName(key);
    return IntStream.range(0, fields.getCount())
        .filter(i -> areSimilar(normalizedKey, InputFields.normalizeName(fields.names().get(i))))
        .toArray();
  }

  private static boolean areSimilar(String key, String name) {
    if (Math.min(key.length(), name.length()) < MIN_SIMILAR_NAME_LENGTH) {
      return key.equals(name);
    }
    return key.startsWith(name) || name.startsWith(key) || TWO_EDITS.apply(key, name) >= 0;
  }
}
