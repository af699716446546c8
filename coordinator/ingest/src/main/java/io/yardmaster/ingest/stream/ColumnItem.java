package io.yardmaster.ingest.stream;

import com.google.common.base.MoreObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One item of the header {@code columns}.
 *
 * @param expression SQL that computes the value, or null for a field of the input
 */
record ColumnItem(String name, @Nullable String expression) {
  private static final Pattern ITEM =
      Pattern.compile("(?s)(?:`([^`]++)`|([^\\s=`]++))\\s*+(?:=(.+))?");

  /** Four for each column of the widest table. */
  private static final int MAX_COUNT = 8192;

  /** Returns null unless {@code text} has the form {@code a, tmp, b = f(tmp, ',')}. */
  static @Nullable List<ColumnItem> parseList(String text) {
    List<ColumnItem> items = new ArrayList<>();
    List<String> itemTexts = splitAtTopLevelCommas(text);
    HeaderReader.checkLimit(
        "The number of items in the header columns", itemTexts.size(), MAX_COUNT);
    for (String itemText : itemTexts) {
      Matcher item = ITEM.matcher(itemText.strip());
      if (!item.matches()) {
        return null;
      }
      items.add(
          new ColumnItem(MoreObjects.firstNonNull(item.group(1), item.group(2)), item.group(3)));
    }
    return items;
  }

  private static List<String> splitAtTopLevelCommas(String text) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    int depth = 0;
    char openQuote = 0;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (openQuote != 0) {
        if (character == '\\' && openQuote != '`') {
          i++;
        } else if (character == openQuote) {
          openQuote = 0;
        }
      } else if (character == '\'' || character == '"' || character == '`') {
        openQuote = character;
      } else if (character == '(' || character == ')') {
        depth += character == '(' ? 1 : -1;
      } else if (character == ',' && depth == 0) {
        parts.add(text.substring(start, i));
        start = i + 1;
      }
    }
    parts.add(text.substring(start));
    return parts;
  }
}
