package io.yardmaster.planner.binder;

import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.TableReference;
import io.yardmaster.sql.tree.TableReference.JoinType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;

/** Binds one join of a FROM clause. */
final class JoinBinder {
  private final BindingContext context;
  private final Scope scope;
  private final TableReference.Join join;
  private final JoinRelType type;
  private final QueryBlock left;
  private final QueryBlock right;

  JoinBinder(
      BindingContext context,
      Scope scope,
      TableReference.Join join,
      Relation left,
      Relation right) {
    this.context = context;
    this.scope = scope;
    this.join = join;
    this.type =
        switch (join.type()) {
          case INNER -> JoinRelType.INNER;
          case LEFT -> JoinRelType.LEFT;
          case RIGHT -> JoinRelType.RIGHT;
          case FULL -> JoinRelType.FULL;
          case LEFT_SEMI, RIGHT_SEMI -> JoinRelType.SEMI;
          case LEFT_ANTI, RIGHT_ANTI -> JoinRelType.ANTI;
        };
    boolean isMirrored = join.type() == JoinType.RIGHT_SEMI || join.type() == JoinType.RIGHT_ANTI;
    this.left = new QueryBlock(context, scope, isMirrored ? right : left);
    this.right = new QueryBlock(context, scope, isMirrored ? left : right);
  }

  Relation bindJoin() {
    PlanLimits.checkColumnCount(left.getFields().size() + right.getFields().size());
    checkDistinctAliases();
    SqlExpression condition = join.condition();
    if (condition == null) {
      return bindUsing(join.natural() ? findCommonNames() : join.usingColumns());
    }
    if (type != JoinRelType.INNER) {
      return bindOuterJoin(condition);
    }
    QueryBlock product = createProduct();
    new SelectBinder(product).bindFilter(condition, new ExpressionBinder(product, Clause.ON));
    return new Relation(product.getNode(), product.getFields());
  }

  /**
   * A join condition cannot run a subquery, so the input that the subquery refers to computes it.
   */
  private Relation bindOuterJoin(SqlExpression condition) {
    List<SqlExpression> subqueries = SyntaxTrees.findSubqueries(condition);
    for (SqlExpression subquery : subqueries) {
      QueryBlock input = findReferencedInput(subquery);
      input.setBoundValue(
          subquery, new ExpressionBinder(input, Clause.ON).bindExpression(subquery));
    }
    QueryBlock product = createProduct();
    for (SqlExpression subquery : subqueries) {
      Expr rightValue = right.findBoundValue(subquery);
      product.setBoundValue(
          subquery,
          rightValue == null
              ? requireNonNull(left.findBoundValue(subquery))
              : shiftToRight(rightValue));
    }
    return createJoin(
        List.of(new ExpressionBinder(product, Clause.ON).bindPredicate(condition)),
        product.getFields());
  }

  /** Binds {@code subquery} to a block that is then discarded, to learn which names it resolves. */
  private QueryBlock findReferencedInput(SqlExpression subquery) {
    QueryBlock product = createProduct();
    new ExpressionBinder(product, Clause.ON).bindExpression(subquery);
    Set<Field> referenced = product.getReferencedFields();
    if (Collections.disjoint(referenced, left.getFields())) {
      return right;
    }
    if (left.getFields().containsAll(referenced)) {
      return left;
    }
    throw Syntax.createUnsupportedError(
        "A subquery in the ON clause of a %s join that refers to both inputs".formatted(type));
  }

  private QueryBlock createProduct() {
    RelNode product =
        context
            .getAlgebra()
            .createJoin(JoinRelType.INNER, left.getNode(), right.getNode(), List.of());
    return new QueryBlock(context, scope, new Relation(product, getAllFields()));
  }

  private Relation bindUsing(List<String> names) {
    List<Field> rightFields = getRightFields();
    List<Field> fields = getAllFields();
    List<Expr> conjuncts = new ArrayList<>();
    for (String name : names) {
      Field leftField = getField(left.getFields(), name);
      Field rightField = getField(rightFields, name);
      for (Field side : List.of(leftField, rightField)) {
        Collections.replaceAll(
            fields,
            side,
            new Field(
                side.qualifier(),
                side.name(),
                side.value(),
                side.origin(),
                Field.Visibility.QUALIFIED_ONLY));
      }
      fields.add(conjuncts.size(), mergeFields(leftField, rightField));
      conjuncts.add(context.getFunctions().resolveCall("=", leftField.value(), rightField.value()));
    }
    return createJoin(conjuncts, fields);
  }

  private Field mergeFields(Field leftField, Field rightField) {
    if (type == JoinRelType.FULL) {
      return new Field(
          leftField.name(),
          context.getFunctions().resolveCall("coalesce", leftField.value(), rightField.value()));
    }
    Field preserved = type == JoinRelType.RIGHT ? rightField : leftField;
    return new Field(
        List.of(),
        preserved.name(),
        preserved.value(),
        preserved.origin(),
        Field.Visibility.VISIBLE);
  }

  private List<String> findCommonNames() {
    return left.getFields().stream()
        .filter(field -> field.visibility() == Field.Visibility.VISIBLE)
        .map(Field::name)
        .filter(name -> right.findField(List.of(name)) != null)
        .toList();
  }

  private static Field getField(List<Field> fields, String name) {
    Field field = Field.findField(fields, List.of(name));
    if (field == null) {
      throw Clause.FROM.createUnknownColumnError(name);
    }
    return field;
  }

  private Relation createJoin(List<Expr> conjuncts, List<Field> fields) {
    return new Relation(
        context.getAlgebra().createJoin(type, left.getNode(), right.getNode(), conjuncts),
        type.projectsRight() ? fields : left.getFields());
  }

  private List<Field> getAllFields() {
    List<Field> fields = new ArrayList<>(left.getFields());
    fields.addAll(getRightFields());
    return fields;
  }

  private List<Field> getRightFields() {
    return right.getFields().stream().map(field -> field.mapValue(this::shiftToRight)).toList();
  }

  private Expr shiftToRight(Expr value) {
    return Expressions.shiftColumns(value, Algebra.getWidth(left.getNode()));
  }

  private void checkDistinctAliases() {
    Set<List<String>> leftQualifiers =
        left.getFields().stream().map(Field::qualifier).collect(Collectors.toSet());
    for (Field field : right.getFields()) {
      if (!field.qualifier().isEmpty() && leftQualifiers.contains(field.qualifier())) {
        throw createDuplicateAliasError(field.qualifier().getLast());
      }
    }
  }

  static YardmasterException createDuplicateAliasError(String alias) {
    return new YardmasterException(
        ErrorCode.DUPLICATE_ALIAS, "Not unique table/alias: '%s'".formatted(alias));
  }
}
