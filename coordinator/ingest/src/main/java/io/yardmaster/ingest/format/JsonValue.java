package io.yardmaster.ingest.format;

import com.fasterxml.jackson.core.JsonToken;
import io.yardmaster.ingest.format.InputFields.Target;

/**
 * A value of a JSON body other than null.
 *
 * @param token its first token
 * @param text the content of a string, or else the JSON text
 */
record JsonValue(JsonToken token, String text) {
  /** As in Doris, a boolean is 1 or 0, which every numeric column and expression can read. */
  Text formatText(Target target) {
    if (token.isBoolean() && target == Target.OTHER) {
      return Text.of(token == JsonToken.VALUE_TRUE ? "1" : "0");
    }
    return Text.of(
        token == JsonToken.VALUE_STRING && target == Target.JSON_COLUMN
            ? JsonText.convertString(text)
            : text);
  }
}
