package io.yardmaster.statement.command;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Refuses a view that release 0.1.0 could not open, while the cluster can go back to it. */
final class ViewCompatibility {
  private static final ImmutableSet<String> LEVEL_1_FUNCTIONS =
      ImmutableSet.copyOf(
          Splitter.on(CharMatcher.whitespace())
              .omitEmptyStrings()
              .split(
                  """
          abs acos add adddate any_value approx_count_distinct ascii asin atan atan2 avg bit_and
          bit_count bit_length bit_not bit_or bit_xor cast cbrt ceil ceiling char_length
          character_length chr coalesce concat concat_ws connection_id conv convert_tz cos cosh
          cot count count_if crc32 cume_dist curdate current_date current_time current_timestamp
          current_user curtime database date date_add date_format date_sub date_trunc datediff day
          dayname dayofmonth dayofweek dayofyear days_add days_sub degrees dense_rank divide e
          ends_with equal exp find_in_set first_value floor format from_base64 from_days
          from_unixtime get_json_bigint get_json_double get_json_int get_json_string greater
          greater_or_equal greatest group_concat grouping grouping_id hash64 hex hour hours_add
          hours_sub if ifnull instr int_divide is_not_null is_null isnull json_array json_contains
          json_extract json_extract_bigint json_extract_double json_extract_int
          json_extract_string json_keys json_length json_object json_quote json_type json_unquote
          json_valid json_value lag last_day last_value lcase lead leading_zeros least left length
          less less_or_equal ln localtime localtimestamp locate log log10 log2 lower lpad ltrim
          makedate max max_by md5 median microsecond mid min min_by minute mod modulo month
          monthname months_add months_sub multiply ndv negate negative not_equal now nth_value
          ntile null_safe_equal nullif nvl octet_length percent_rank percentile percentile_approx
          pi pow power quarter radians raise_error rank regexp_extract regexp_like regexp_replace
          regexp_substr repeat replace reverse right round row_number rpad rtrim schema
          sec_to_time second session_time_zone session_user sha sha1 sha2 shift_left shift_right
          sign sin sinh space split_part sqrt starts_with statement_utc_timestamp std stddev
          stddev_pop stddev_samp str_to_date strcmp subdate substr substring substring_index
          subtract sum sysdate system_user tan tanh time time_format time_to_sec timediff
          timestamp timestampadd timestampdiff to_base64 to_date to_days trim truncate ucase unhex
          unix_timestamp upper user utc_date utc_timestamp var_pop var_samp variance variance_pop
          variance_samp version week weekday weekofyear year yearweek
          """));

  private ViewCompatibility() {}

  static void checkFeatureLevel(SqlParser.QueryContext query, MetadataImage image) {
    if (image.supports(Feature.EXTENDED_VIEW_SYNTAX)) {
      return;
    }
    for (ParseTree node : Trees.getDescendants(query)) {
      String extension = findExtension(node);
      if (extension != null) {
        image.requireFeature(Feature.EXTENDED_VIEW_SYNTAX, "A view with " + extension);
      }
    }
  }

  private static @Nullable String findExtension(ParseTree node) {
    return switch (node) {
      case SqlParser.SelectContext select when select.qualify != null -> "QUALIFY";
      case SqlParser.SelectContext select when hasCacheModifier(select) ->
          "SQL_CACHE or SQL_NO_CACHE";
      case SqlParser.AllColumnsContext star when star.identifierList() != null -> "* EXCEPT";
      case SqlParser.SingleColumnContext column when column.EMPTY_ALIAS() != null ->
          "an empty alias";
      case SqlParser.LateralViewContext _ -> "LATERAL VIEW";
      case SqlParser.TableFunctionContext _ -> "a table function";
      case SqlParser.NullTreatmentContext _ -> "IGNORE NULLS or RESPECT NULLS";
      case SqlParser.FunctionCallContext call -> findCallExtension(call);
      default -> null;
    };
  }

  private static boolean hasCacheModifier(SqlParser.SelectContext select) {
    return select.children.stream()
        .anyMatch(
            child -> child.getChildCount() == 0 && child.getText().matches("(?i)SQL_(NO_)?CACHE"));
  }

  private static @Nullable String findCallExtension(SqlParser.FunctionCallContext call) {
    SqlParser.IdentifierContext identifier = call.functionName().identifier();
    String name =
        Ascii.toLowerCase(
            identifier == null ? call.start.getText() : Syntax.decodeIdentifier(identifier));
    if (!LEVEL_1_FUNCTIONS.contains(name)) {
      return "function " + name;
    }
    if (call.identifier() != null && isInQueryOrderBy(call)) {
      return "a named window in ORDER BY";
    }
    SqlParser.FunctionArgumentsContext list = call.functionArguments();
    List<SqlParser.ExpressionContext> arguments =
        list == null || list.expressionList() == null
            ? List.of()
            : list.expressionList().expression();
    boolean hasNewArgument =
        switch (name) {
          case "first_value", "last_value" -> arguments.size() == 2;
          case "json_contains" -> arguments.size() == 3;
          case "unix_timestamp" ->
              arguments.size() == 2 && arguments.getLast().getText().matches("(?s).*(%|yyyy).*");
          default -> false;
        };
    return hasNewArgument
        ? "this argument %d of function %s".formatted(arguments.size(), name)
        : null;
  }

  private static boolean isInQueryOrderBy(ParserRuleContext node) {
    return !(node instanceof SqlParser.SelectContext)
        && (node instanceof SqlParser.QueryContext || isInQueryOrderBy(node.getParent()));
  }
}
