package io.yardmaster.statement.support;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeIdentifiers;
import static io.yardmaster.sql.Syntax.decodeKeyword;
import static io.yardmaster.sql.Syntax.decodeString;
import static io.yardmaster.statement.support.Errors.checkValid;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser.CommentClauseContext;
import io.yardmaster.sql.grammar.SqlParser.ConstantValueContext;
import io.yardmaster.sql.grammar.SqlParser.NameOrStringContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionSelectionContext;
import io.yardmaster.sql.grammar.SqlParser.PropertiesClauseContext;
import io.yardmaster.sql.grammar.SqlParser.PropertyContext;
import io.yardmaster.sql.grammar.SqlParser.PropertyListContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Decodes the clauses that several statements share. A missing clause is null. */
public final class Clauses {
  private Clauses() {}

  public static String decodeNameOrString(NameOrStringContext value) {
    return value.identifier() == null
        ? decodeString(value.start)
        : decodeIdentifier(value.identifier());
  }

  public static String decodeComment(@Nullable CommentClauseContext clause) {
    return clause == null ? "" : decodeString(clause.stop);
  }

  /** Returns the text of a constant, or null for NULL. */
  public static @Nullable String decodeConstant(ConstantValueContext constant) {
    if (constant.keyword != null) {
      return switch (decodeKeyword(constant.keyword)) {
        case "true" -> "1";
        case "false" -> "0";
        default -> null;
      };
    }
    return constant.number == null ? decodeString(constant.start) : constant.getText();
  }

  public static long decodeLong(Token integer) {
    Long value = Longs.tryParse(integer.getText());
    if (value == null) {
      throw Syntax.createSyntaxError(integer, "the number exceeds " + Long.MAX_VALUE);
    }
    return value;
  }

  public static Map<String, String> decodeProperties(@Nullable PropertiesClauseContext clause) {
    return decodePropertyList(clause == null ? null : clause.propertyList());
  }

  /** Returns a mutable map with lower-case keys. */
  public static Map<String, String> decodePropertyList(@Nullable PropertyListContext list) {
    Map<String, String> properties = new TreeMap<>();
    for (PropertyContext property : list == null ? List.<PropertyContext>of() : list.property()) {
      String key = decodeString(property.key).strip().toLowerCase(Locale.ROOT);
      ConstantValueContext value = property.constantValue();
      String text = value.STRING_LITERAL() == null ? value.getText() : decodeString(value.start);
      checkValid(properties.put(key, text.strip()) == null, "Property '%s' is given twice", key);
    }
    return properties;
  }

  /** Removes a property whose value is true or false, and returns that. */
  public static boolean removeFlag(
      Map<String, String> properties, String key, boolean defaultValue) {
    String value = requireNonNullElse(properties.remove(key), String.valueOf(defaultValue));
    checkValid(
        value.matches("(?i)true|false"), "Invalid %s '%s': expected true or false", key, value);
    return Boolean.parseBoolean(value);
  }

  /** Refuses the properties that remain after the caller has removed those that it knows. */
  public static void refuseProperties(Map<String, String> remainingProperties) {
    if (!remainingProperties.isEmpty()) {
      throw createUnsupportedError(
          "Property '%s'".formatted(remainingProperties.keySet().iterator().next()));
    }
  }

  /** Returns no names for a missing clause, which selects all partitions. */
  public static List<String> decodePartitionNames(@Nullable PartitionSelectionContext selection) {
    if (selection == null) {
      return List.of();
    }
    return selection.identifier() == null
        ? decodeIdentifiers(selection.identifierList())
        : List.of(decodeIdentifier(selection.identifier()));
  }
}
