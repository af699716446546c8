package io.yardmaster.ingest.format;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.yardmaster.ingest.format.InputFields.Target;
import io.yardmaster.ingest.format.JsonPath.Index;
import io.yardmaster.ingest.format.JsonPath.Member;
import io.yardmaster.ingest.format.JsonPath.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the fields of a row in one pass, by walking a trie of their paths. Numbers keep their
 * exact text, and an object or array becomes its JSON text.
 */
final class JsonFieldExtractor {
  private static final int MAX_TRACKED_UNKNOWN_KEYS = 1024;
  private static final int MAX_COMPARED_KEY_LENGTH = 256;
  private static final int MIN_SIMILAR_NAME_LENGTH = 4;
  private static final LevenshteinDistance TWO_EDITS = new LevenshteinDistance(2);

  private static final class TrieNode {
    final Map<Step, TrieNode> children = new HashMap<>();
    int[] fieldIndexes = {};
    boolean isFormerName;

    /** Resolves keys to {@link #children}. Null until an object is read here. */
    @Nullable JsonKeyCache<TrieNode> keys;

    void addField(int fieldIndex) {
      fieldIndexes = Ints.concat(fieldIndexes, new int[] {fieldIndex});
    }
  }

  private final RowConsumer consumer;
  private final List<JsonPath> paths;
  private final boolean matchesByName;
  private final TrieNode root = new TrieNode();
  private final TextRow row;
  private final BitSet fieldsByFormerName = new BitSet(0);
  private final List<String> unknownKeys = new ArrayList<>();
  private final Map<String, int[]> similarFieldsByKey = new HashMap<>();
  private final JsonKeyCache.Budget keyBudget = new JsonKeyCache.Budget();
  private final TextBuffer markerText = new TextBuffer();
  private InputFields fields;
  private Target[] targets;
  private @Nullable String rejectionReason;

  JsonFieldExtractor(InputFields fields, List<JsonPath> paths, RowConsumer consumer) {
    this.consumer = consumer;
    this.fields = fields;
    targets = fields.targets().toArray(Target[]::new);
    this.paths = paths;
    matchesByName = paths.isEmpty();
    row = new TextRow(fields.getCount());
    for (int i = 0; i < (matchesByName ? fields.getCount() : paths.size()); i++) {
      TrieNode node = root;
      for (Step step :
          matchesByName ? List.of(toStep(fields.names().get(i))) : paths.get(i).steps()) {
        if (step instanceof Member(String name) && !node.children.containsKey(step)) {
          keyBudget.addExpectedKey(name);
        }
        node = node.children.computeIfAbsent(step, _ -> new TrieNode());
      }
      node.addField(i);
      if (!matchesByName
          && Iterables.getLast(paths.get(i).steps(), null) instanceof Member(String key)
          && InputFields.isDeleteMarker(key)) {
        consumer.declareDeleteMarker(i);
      }
    }
  }

  /** Consumes the whole value at the scanner's position, also if it is not a valid row. */
  TextRow extractRow(JsonScanner scanner) throws IOException, InvalidRowException {
    row.clear();
    fieldsByFormerName.clear();
    unknownKeys.clear();
    rejectionReason = null;
    visitValue(scanner, root);
    checkRow();
    return row;
  }

  /** Drops the text of the last row. */
  void releaseRow() {
    row.text.releaseText();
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

  private @Nullable TrieNode resolveKey(String key) {
    RowConsumer.ResolvedField field = consumer.resolveKey(key).orElse(null);
    if (field == null) {
      return null;
    }
    fields = field.fields();
    targets = fields.targets().toArray(Target[]::new);
    row.cells = Arrays.copyOf(row.cells, fields.getCount());
    similarFieldsByKey.clear();
    TrieNode node = new TrieNode();
    node.addField(field.index());
    node.isFormerName = field.isFormerName();
    root.children.put(toStep(key), node);
    keyBudget.addExpectedKey(key);
    getKeys(root).clear();
    return node;
  }

  private void visitValue(JsonScanner scanner, @Nullable TrieNode node) throws IOException {
    if (node == null) {
      scanner.skipValue();
    } else if (node.fieldIndexes.length == 0) {
      visitChildren(scanner, node);
    } else {
      readFields(scanner, node);
    }
  }

  private void readFields(JsonScanner scanner, TrieNode node) throws IOException {
    int offset = row.text.length;
    int kind = scanner.readValue(row.text);
    long cell = Cells.createCell(kind, offset, row.text.length - offset);
    if (kind == Cells.TEXT && !node.children.isEmpty()) {
      visitCopiedChildren(node, offset);
    }
    int[] fieldIndexes = node.fieldIndexes;
    setField(scanner, node, fieldIndexes[0], cell);
    for (int index = 1; index < fieldIndexes.length; index++) {
      setField(scanner, node, fieldIndexes[index], cell);
    }
  }

  private void setField(JsonScanner scanner, TrieNode node, int fieldIndex, long cell)
      throws JsonSyntaxException {
    if (scanner.hasUnpairedSurrogate) {
      rejectField("column %s has a value with an unpaired surrogate", fieldIndex);
    }
    if (!row.isPresent(fieldIndex) && !node.isFormerName) {
      row.presentCount++;
    } else if (!resolvePrecedence(node, fieldIndex)) {
      row.text.length = Cells.getOffset(cell);
      return;
    }
    long formatted = row.formatJsonCell(cell, targets[fieldIndex]);
    if (formatted != cell) {
      consumer.markFieldReformatted(fieldIndex);
    }
    row.cells[fieldIndex] = formatted;
    row.length += Cells.getLength(formatted);
    if (row.length > TextRow.MAX_BYTES) {
      throw JsonSyntaxException.createRowLimitError();
    }
  }

  /** Returns whether the key of {@code node} sets a field that may have several keys. */
  private boolean resolvePrecedence(TrieNode node, int fieldIndex) {
    if (!row.isPresent(fieldIndex)) {
      row.presentCount++;
    } else if (node.isFormerName) {
      return false;
    } else if (!fieldsByFormerName.get(fieldIndex)) {
      rejectField("several keys match column %s; choose one in the header jsonpaths", fieldIndex);
    }
    fieldsByFormerName.set(fieldIndex, node.isFormerName);
    return true;
  }

  private void rejectField(String template, int fieldIndex) {
    rejectionReason = template.formatted(fields.names().get(fieldIndex));
  }

  /** Reads the fields within the value that the row's text has from {@code offset}. */
  private void visitCopiedChildren(TrieNode node, int offset) throws IOException {
    JsonScanner copy = new JsonScanner();
    copy.open(row.text.bytes, offset, row.text.length);
    String earlierMarker = row.unreadDeleteMarker;
    visitChildren(copy, node);
    if (Arrays.stream(node.fieldIndexes).anyMatch(consumer::treatsMarkerAsData)) {
      row.unreadDeleteMarker = earlierMarker;
    }
  }

  private void visitChildren(JsonScanner scanner, TrieNode node) throws IOException {
    int first = scanner.peekToken();
    if (first == '{') {
      JsonKeyCache<TrieNode> keys = getKeys(node);
      JsonKeyCache.Key<TrieNode> key = null;
      for (boolean more = scanner.enterContainer(); more; more = scanner.nextElement('}')) {
        key = keys.readKey(scanner, key);
        TrieNode child = key.value;
        if (child != null && child.fieldIndexes.length > 0) {
          readFields(scanner, child);
        } else {
          key = visitOtherMember(scanner, node, key);
        }
      }
    } else if (first == '[') {
      int index = 0;
      for (boolean more = scanner.enterContainer(); more; more = scanner.nextElement(']')) {
        visitValue(scanner, node.children.get(new Index(index++)));
      }
    } else {
      scanner.skipValue();
    }
  }

  private JsonKeyCache<TrieNode> getKeys(TrieNode node) {
    if (node.keys == null) {
      node.keys =
          new JsonKeyCache<>(
              node.children.size(), keyBudget, key -> node.children.get(toStep(key)));
    }
    return node.keys;
  }

  /** Reads a member that is no field so far. Returns {@code key}, unless it is now outdated. */
  private JsonKeyCache.@Nullable Key<TrieNode> visitOtherMember(
      JsonScanner scanner, TrieNode node, JsonKeyCache.Key<TrieNode> key) throws IOException {
    if (key.value != null) {
      visitChildren(scanner, key.value);
      return key;
    }
    TrieNode child = node == root && matchesByName ? resolveKey(key.name) : null;
    if (child != null) {
      readFields(scanner, child);
      return null;
    }
    if (unknownKeys.size() < MAX_TRACKED_UNKNOWN_KEYS
        && key.name.length() <= MAX_COMPARED_KEY_LENGTH) {
      unknownKeys.add(key.name);
    }
    if (!key.isDeleteMarker) {
      row.unknownKey = row.unknownKey == null ? key.name : row.unknownKey;
      scanner.skipValue();
    } else if (readDeleteMarker(scanner)) {
      row.unreadDeleteMarker = key.name;
    }
    return key;
  }

  /**
   * Consumes the value of a delete marker, and returns whether it deletes its row. A deletion that
   * is loaded as a row would overwrite the stored values with NULL.
   */
  boolean readDeleteMarker(JsonScanner scanner) throws IOException {
    markerText.length = 0;
    boolean deletesRow =
        scanner.readValue(markerText) == Cells.JSON_TRUE
            || InputFields.marksDeletion(markerText.decodeFrom(0));
    markerText.releaseText();
    return deletesRow;
  }

  /**
   * Senders omit NULL fields and add fields of their own, so neither is an error alone. An unknown
   * key that resembles a missing column is a misspelling, which would silently load NULL.
   */
  private void checkRow() throws InvalidRowException {
    if (row.presentCount == 0) {
      throw new InvalidRowException(
          "the JSON value with the keys %s has none of the fields %s; check jsonpaths and json_root"
              .formatted(
                  abbreviateText(unknownKeys.toString()),
                  abbreviateText(fields.names().toString())));
    }
    if (rejectionReason != null) {
      throw new InvalidRowException(rejectionReason);
    }
    if (row.isComplete()) {
      return;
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
