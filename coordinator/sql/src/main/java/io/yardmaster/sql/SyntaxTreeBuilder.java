package io.yardmaster.sql;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeIdentifiers;
import static io.yardmaster.sql.Syntax.decodeKeyword;
import static io.yardmaster.sql.Syntax.decodeName;

import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.QueryBody;
import io.yardmaster.sql.tree.QueryBody.SetOperator;
import io.yardmaster.sql.tree.SelectItem;
import io.yardmaster.sql.tree.SortItem;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.TableReference;
import io.yardmaster.sql.tree.TableReference.JoinType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the parse tree of one statement to syntax trees. Not thread-safe. */
public final class SyntaxTreeBuilder {
  /** Kinds of join, here or in other dialects, whose words are also valid names. */
  private static final Pattern JOIN_KIND =
      Pattern.compile("(?i)ANTI|SEMI|ASOF|ANY|POSITIONAL|PASTE");

  private static final Pattern JOIN_START =
      Pattern.compile("(?i)JOIN|INNER|CROSS|LEFT|RIGHT|FULL|NATURAL");

  /** A quoted time, as opposed to an alias such as 'Arrival time'. */
  private static final Pattern TIME_TEXT = Pattern.compile(".[-0-9:. ]+.");

  private final SqlText text;
  private final boolean isStored;
  private final ExpressionTreeBuilder expressions;
  private final Map<Integer, String> replacementsByOffset = new HashMap<>();
  private final Map<Integer, DerivedName> derivedNamesByStopOffset = new HashMap<>();
  private int depth;
  private int relationDepth;
  private long windowTokenCount;

  public SyntaxTreeBuilder(SqlText text) {
    this(text, /* isStored= */ false);
  }

  /** Stored text must stay readable, so it is exempt from checks that an earlier version lacked. */
  SyntaxTreeBuilder(SqlText text, boolean isStored) {
    this.isStored = isStored;
    this.text = text;
    this.expressions = new ExpressionTreeBuilder(text, this);
  }

  public SqlExpression buildExpression(SqlParser.ExpressionContext context) {
    return expressions.visit(context);
  }

  public List<SqlExpression> buildExpressions(SqlParser.@Nullable ExpressionListContext context) {
    return context == null
        ? List.of()
        : context.expression().stream().map(this::buildExpression).toList();
  }

  public Query buildQuery(SqlParser.QueryContext context) {
    if (context.recursive != null) {
      throw Syntax.createUnsupportedError("WITH RECURSIVE");
    }
    SqlParser.LimitContext limit = context.limit();
    return new Query(
        context.namedQuery().stream().map(this::buildNamedQuery).toList(),
        buildBody(context.queryTerm()),
        buildSortItems(context.orderBy()),
        limit == null || limit.offset == null ? null : text.decodeArgument(limit.offset.start),
        limit == null ? null : text.decodeArgument(limit.count.start));
  }

  /** Runs {@code builder} for a subtree that lies {@code levelCount} levels further down. */
  <T> T buildNested(int levelCount, Supplier<T> builder) {
    depth += levelCount;
    SqlLimits.checkLimit("the depth of the syntax tree", depth, SqlLimits.MAX_TREE_DEPTH);
    T subtree = builder.get();
    depth -= levelCount;
    return subtree;
  }

  /** Like {@link #buildNested}, for joins and set operations. */
  private <T> T buildNestedRelation(int levelCount, Supplier<T> builder) {
    relationDepth += levelCount;
    SqlLimits.checkLimit(
        "the depth of joins and set operations", relationDepth, SqlLimits.MAX_RELATION_DEPTH);
    T subtree = builder.get();
    relationDepth -= levelCount;
    return subtree;
  }

  /** A named window is copied to each call that uses it. */
  void countWindowTokens(SqlParser.WindowContext window) {
    windowTokenCount += window.getSourceInterval().length();
    SqlLimits.checkLimit("the token count of windows", windowTokenCount, SqlLimits.MAX_TOKEN_COUNT);
  }

  List<SortItem> buildSortItems(SqlParser.@Nullable OrderByContext context) {
    return context == null
        ? List.of()
        : context.sortItem().stream().map(this::buildSortItem).toList();
  }

  private SortItem buildSortItem(SqlParser.SortItemContext context) {
    boolean descending = context.descending != null;
    boolean nullsFirst =
        context.nulls == null ? !descending : decodeKeyword(context.nulls).equals("first");
    return new SortItem(buildExpression(context.expression()), descending, nullsFirst);
  }

  private Query.NamedQuery buildNamedQuery(SqlParser.NamedQueryContext context) {
    return new Query.NamedQuery(
        decodeIdentifier(context.identifier()),
        decodeIdentifiers(context.identifierList()),
        buildQuery(context.query()));
  }

  private QueryBody buildBody(SqlParser.QueryTermContext context) {
    return switch (context) {
      case SqlParser.SelectTermContext term -> buildSelect(term.select());
      case SqlParser.NestedTermContext term -> buildQuery(term.query());
      default ->
          buildNestedRelation(1, () -> buildSetOperation((SqlParser.SetOperationContext) context));
    };
  }

  /** Flattens a left-deep chain of one operator without recursion. */
  private QueryBody buildSetOperation(SqlParser.SetOperationContext context) {
    List<QueryBody> operands = new ArrayList<>();
    SqlParser.QueryTermContext remainder = context;
    while (remainder instanceof SqlParser.SetOperationContext operation
        && getOperator(operation) == getOperator(context)
        && hasAllQuantifier(operation) == hasAllQuantifier(context)) {
      operands.add(buildBody(operation.right));
      remainder = operation.left;
    }
    operands.add(buildBody(remainder));
    return new QueryBody.SetOperation(
        getOperator(context), hasAllQuantifier(context), List.copyOf(operands.reversed()));
  }

  private static SetOperator getOperator(SqlParser.SetOperationContext context) {
    return switch (decodeKeyword(context.operator)) {
      case "union" -> SetOperator.UNION;
      case "intersect" -> SetOperator.INTERSECT;
      default -> SetOperator.EXCEPT;
    };
  }

  private static boolean hasAllQuantifier(SqlParser.SetOperationContext context) {
    return context.setQuantifier() != null && !isDistinct(context.setQuantifier());
  }

  static boolean isDistinct(SqlParser.@Nullable SetQuantifierContext context) {
    return context != null && context.distinct != null;
  }

  private QueryBody buildSelect(SqlParser.SelectContext context) {
    List<SqlParser.JoinedRelationContext> from = context.joinedRelation();
    return new QueryBody.Select(
        isDistinct(context.setQuantifier()),
        context.selectItem().stream().map(this::buildSelectItem).toList(),
        from.isEmpty() ? null : buildCrossJoins(from),
        context.where == null ? null : buildExpression(context.where),
        context.groupBy() == null ? List.of() : buildGroupingSets(context.groupBy()),
        context.having == null ? null : buildExpression(context.having),
        context.qualify == null ? null : buildExpression(context.qualify));
  }

  private SelectItem buildSelectItem(SqlParser.SelectItemContext context) {
    if (context instanceof SqlParser.AllColumnsContext all) {
      return new SelectItem.AllColumns(
          all.qualifiedName() == null ? List.of() : decodeName(all.qualifiedName()),
          decodeIdentifiers(all.identifierList()));
    }
    SqlParser.SingleColumnContext column = (SqlParser.SingleColumnContext) context;
    var item =
        new SelectItem.SingleColumn(
            buildExpression(column.expression()),
            decodeColumnAlias(column),
            Syntax.getSourceText(column.expression()));
    if (isStored
        && item.alias() == null
        && !item.getName().isEmpty()
        && item.sourceText().startsWith(item.getName())) {
      derivedNamesByStopOffset.put(
          column.stop.getStopIndex(),
          new DerivedName(item.getName(), column.start.getStartIndex()));
    }
    return item;
  }

  Map<Integer, DerivedName> getDerivedNamesByStopOffset() {
    return derivedNamesByStopOffset;
  }

  private @Nullable String decodeColumnAlias(SqlParser.SingleColumnContext column) {
    if (column.STRING_LITERAL() != null) {
      if (TIME_TEXT.matcher(column.STRING_LITERAL().getText()).matches()) {
        refuseTimeLiteral(column.STRING_LITERAL().getSymbol().getTokenIndex() - 1);
      }
      return Syntax.decodeString(column.STRING_LITERAL().getSymbol());
    }
    return column.EMPTY_ALIAS() == null ? decodeAlias(column.identifier()) : "";
  }

  /** {@code TIME '09:00:00'} would be read as a column with an alias. */
  private void refuseTimeLiteral(int prefixIndex) {
    String prefix = text.tokens().get(prefixIndex).getText();
    if (prefix.equalsIgnoreCase("TIME")
        && !text.tokens().get(prefixIndex - 1).getText().matches("[.@]")) {
      if (!isStored) {
        throw Syntax.createSyntaxError(
            text.tokens().get(prefixIndex),
            "a TIME literal is not supported; write time('...'), or AS before an alias");
      }
      addReplacement(prefixIndex, "`" + prefix + "`");
    }
  }

  private static @Nullable String decodeAlias(SqlParser.@Nullable IdentifierContext context) {
    return context == null ? null : decodeIdentifier(context);
  }

  boolean isStored() {
    return isStored;
  }

  /**
   * Records that a client must write {@code replacement} for the stored token at {@code
   * tokenIndex}.
   */
  void addReplacement(int tokenIndex, String replacement) {
    replacementsByOffset.put(text.tokens().get(tokenIndex).getStartIndex(), replacement);
  }

  Map<Integer, String> getReplacementsByOffset() {
    return replacementsByOffset;
  }

  /** As an alias, the ANTI of {@code a ANTI JOIN b} would leave an inner join. */
  private @Nullable String decodeTableAlias(SqlParser.@Nullable IdentifierContext context) {
    if (context != null && JOIN_KIND.matcher(context.getText()).matches()) {
      int index = context.start.getTokenIndex();
      if (!text.tokens().get(index - 1).getText().equalsIgnoreCase("AS")
          && JOIN_START.matcher(text.tokens().get(index + 1).getText()).matches()) {
        if (!isStored) {
          throw Syntax.createSyntaxError(
              context.start,
              "unsupported kind of join; SEMI and ANTI must follow LEFT or RIGHT, and an alias of this name must follow AS");
        }
        addReplacement(index, "`" + context.getText() + "`");
      }
    }
    return decodeAlias(context);
  }

  private List<List<SqlExpression>> buildGroupingSets(SqlParser.GroupByContext context) {
    if (context instanceof SqlParser.GroupingKeysContext list) {
      List<SqlExpression> keys = buildExpressions(list.expressionList());
      return list.rollup == null ? List.of(keys) : expandRollup(keys);
    }
    if (context instanceof SqlParser.RollupOrCubeContext list) {
      List<SqlExpression> keys = buildExpressions(list.expressionList());
      return decodeKeyword(list.kind).equals("cube") ? expandCube(keys) : expandRollup(keys);
    }
    var sets = ((SqlParser.GroupingSetsContext) context).groupingSet();
    checkGroupingSetCount(sets.size());
    return sets.stream()
        .map(
            set ->
                set.qualifiedName() == null
                    ? buildExpressions(set.expressionList())
                    : List.<SqlExpression>of(
                        new SqlExpression.ColumnName(decodeName(set.qualifiedName()))))
        .toList();
  }

  private static List<List<SqlExpression>> expandRollup(List<SqlExpression> keys) {
    checkGroupingSetCount(keys.size() + 1L);
    return IntStream.rangeClosed(0, keys.size())
        .mapToObj(omittedCount -> keys.subList(0, keys.size() - omittedCount))
        .toList();
  }

  private static List<List<SqlExpression>> expandCube(List<SqlExpression> keys) {
    checkGroupingSetCount(1L << Math.min(keys.size(), Integer.SIZE));
    return IntStream.range(0, 1 << keys.size())
        .mapToObj(
            omittedMask ->
                IntStream.range(0, keys.size())
                    .filter(index -> (omittedMask & (1 << index)) == 0)
                    .mapToObj(keys::get)
                    .toList())
        .toList();
  }

  private static void checkGroupingSetCount(long setCount) {
    SqlLimits.checkLimit("the number of grouping sets", setCount, SqlLimits.MAX_GROUPING_SETS);
  }

  public TableReference buildCrossJoins(List<SqlParser.JoinedRelationContext> relations) {
    return buildNestedRelation(
        relations.size() - 1,
        () ->
            relations.stream()
                .map(
                    relation ->
                        buildNestedRelation(relation.join().size(), () -> buildJoins(relation)))
                .reduce(
                    (left, right) ->
                        new TableReference.Join(
                            JoinType.INNER, left, right, false, List.of(), null))
                .orElseThrow());
  }

  private TableReference buildJoins(SqlParser.JoinedRelationContext context) {
    TableReference result = buildRelation(context.relation());
    for (SqlParser.JoinContext join : context.join()) {
      boolean isNatural = join.natural != null;
      boolean hasCriteria = join.expression() != null || join.identifierList() != null;
      if (isNatural && hasCriteria) {
        throw Syntax.createSyntaxError(join.start, "a NATURAL join takes neither ON nor USING");
      }
      if (join.side != null && !isNatural && !hasCriteria) {
        throw Syntax.createSyntaxError(join.start, "this join needs ON or USING");
      }
      result =
          new TableReference.Join(
              getJoinType(join),
              result,
              buildRelation(join.relation()),
              isNatural,
              decodeIdentifiers(join.identifierList()),
              join.expression() == null ? null : buildExpression(join.expression()));
    }
    return result;
  }

  private static JoinType getJoinType(SqlParser.JoinContext join) {
    if (join.side == null) {
      return JoinType.INNER;
    }
    String suffix = join.filter == null ? "" : "_" + join.filter.getText();
    return JoinType.valueOf((join.side.getText() + suffix).toUpperCase(Locale.ROOT));
  }

  private TableReference buildRelation(SqlParser.RelationContext context) {
    return switch (context) {
      case SqlParser.NamedRelationContext table ->
          new TableReference.NamedTable(
              decodeName(table.qualifiedName()),
              decodeIdentifiers(table.partitions),
              table.temporary != null,
              decodeTableAlias(table.identifier()));
      case SqlParser.DerivedRelationContext table ->
          new TableReference.DerivedTable(
              buildQuery(table.query()),
              decodeTableAlias(table.identifier()),
              decodeIdentifiers(table.identifierList()));
      case SqlParser.LateralViewContext view ->
          new TableReference.LateralView(
              buildNestedRelation(1, () -> buildRelation(view.relation())),
              view.outer != null,
              new SqlExpression.Call(
                  decodeIdentifier(view.name).toLowerCase(Locale.ROOT),
                  buildExpressions(view.expressionList())),
              decodeIdentifier(view.alias),
              decodeIdentifier(view.column));
      case SqlParser.TableFunctionContext function ->
          new TableReference.TableFunction(
              decodeIdentifier(function.name).toLowerCase(Locale.ROOT),
              function.STRING_LITERAL().stream()
                  .<SqlExpression>map(literal -> text.decodeArgument(literal.getSymbol()))
                  .toList(),
              decodeTableAlias(function.alias));
      default -> buildCrossJoins(((SqlParser.NestedRelationContext) context).joinedRelation());
    };
  }
}
