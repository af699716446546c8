package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofNullableRows;
import static io.yardmaster.engine.expression.Parameter.ANY;
import static io.yardmaster.engine.expression.Parameter.STRING;

import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;

/** The signatures of the JSON functions. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void register(FunctionList functions) {
    Signature unary = Signature.of(STRING);
    Signature binary = Signature.of(STRING, STRING);
    Signature withOptionalPath = unary.withOptional(STRING);
    functions.addScalar(
        "json_valid", unary, Types.BOOLEAN, row -> JsonDocuments.parse(row.getString(0)) != null);
    functions.addScalar(
        "json_extract", binary.withRepeated(STRING), Types.STRING, JsonDocuments::extractJson);
    functions.addScalar("json_value", binary, Types.STRING, JsonDocuments::extractText);
    functions.addScalar("json_type", withOptionalPath, Types.STRING, JsonDocuments::getType);
    functions.addScalar("json_length", withOptionalPath, Types.INT, JsonDocuments::getLength);
    functions.addScalar("json_keys", withOptionalPath, Types.STRING, JsonDocuments::getKeys);
    functions.addScalar(
        "json_contains",
        binary,
        Types.BOOLEAN,
        row -> JsonDocuments.containsDocument(row.getString(0), row.getString(1)));
    functions.addScalar(
        "json_quote", unary, Types.STRING, row -> JsonDocuments.quote(row.getString(0)));
    functions.addScalar(
        "json_unquote", unary, Types.STRING, row -> JsonDocuments.unquote(row.getString(0)));
    functions.add(
        "json_array",
        Signature.of().withRepeated(ANY),
        Types.STRING,
        ofNullableRows(
            (arguments, row, output) ->
                output.appendString(JsonDocuments.createArray(arguments, row))));
    functions.add(
        "json_object",
        Signature.of().withRepeated(STRING, ANY),
        Types.STRING,
        ofNullableRows(
            (arguments, row, output) ->
                output.appendString(JsonDocuments.createObject(arguments, row))));
  }
}
