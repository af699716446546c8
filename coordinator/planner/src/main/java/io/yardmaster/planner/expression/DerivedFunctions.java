package io.yardmaster.planner.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.SqlExpression;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The functions and operators that derived-functions.txt defines in SQL. */
final class DerivedFunctions {
  private static final Map<Key, Definition> DEFINITIONS = parseDefinitions();

  /** A function body, in which {@code parameters} appear as column names. */
  record Definition(List<SqlExpression> parameters, SqlExpression body) {}

  private record Key(String name, int parameterCount) {}

  private DerivedFunctions() {}

  static @Nullable Definition findDefinition(String name, List<Expr> arguments) {
    boolean mayBeTime = arguments.size() == 1 && !Types.isTemporal(arguments.getFirst().type());
    Definition overload = mayBeTime ? DEFINITIONS.get(new Key(name + " of time", 1)) : null;
    return overload == null ? DEFINITIONS.get(new Key(name, arguments.size())) : overload;
  }

  private static Map<Key, Definition> parseDefinitions() {
    SqlTextParser parser = new SqlTextParser();
    Map<Key, Definition> definitions = new HashMap<>();
    for (SqlText statement : SqlText.tokenize(readResource()).splitStatements()) {
      String[] sides = statement.sql().split(":=", 2);
      var head = (SqlExpression.Call) parser.parseExpression(SqlText.tokenize(sides[0]));
      definitions.put(
          new Key(head.name(), head.arguments().size()),
          new Definition(head.arguments(), parser.parseExpression(SqlText.tokenize(sides[1]))));
    }
    return Map.copyOf(definitions);
  }

  private static String readResource() {
    try {
      return Resources.toString(
          Resources.getResource(DerivedFunctions.class, "derived-functions.txt"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
