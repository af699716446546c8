package io.yardmaster.ingest.format;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A path to one JSON value, such as {@code $.stops[0]."hub.name"}. */
public record JsonPath(List<Step> steps) {
  public static final JsonPath ROOT = new JsonPath(List.of());

  private static final Pattern STEP =
      Pattern.compile("\\.?\\[(\\d{1,9})]|\\.\"([^\"]*)\"|\\['([^']*)']|\\.([^.\\[*\"]+)");

  /** Selects one child of a value. */
  public sealed interface Step {}

  record Member(String name) implements Step {}

  record Index(int index) implements Step {}

  public static JsonPath parse(String text) {
    if (text.equals("$.")) {
      return ROOT;
    }
    List<Step> steps = new ArrayList<>();
    Matcher matcher = STEP.matcher(text);
    int position = text.startsWith("$") ? 1 : -1;
    while (position > 0 && matcher.region(position, text.length()).lookingAt()) {
      String index = matcher.group(1);
      if (index != null) {
        steps.add(new Index(Integer.parseInt(index)));
      } else {
        Stream.of(2, 3, 4)
            .map(matcher::group)
            .filter(Objects::nonNull)
            .forEach(name -> steps.add(new Member(name)));
      }
      position = matcher.end();
    }
    if (position != text.length()) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "Unsupported JSON path %s: expected keys and indexes such as $.stops[0].hub"
              .formatted(text));
    }
    return new JsonPath(List.copyOf(steps));
  }

  public List<String> getMemberNames() {
    return steps.stream()
        .filter(Member.class::isInstance)
        .map(step -> ((Member) step).name())
        .toList();
  }
}
