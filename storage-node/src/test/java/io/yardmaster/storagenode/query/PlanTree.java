package io.yardmaster.storagenode.query;

import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Aggregate;
import io.yardmaster.protocol.PlanNode.Join;
import io.yardmaster.protocol.PlanNode.Sort;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.storagenode.harness.TestMessages;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An immutable plan with named columns. {@code replicas} is null unless the root is a Scan. */
record PlanTree(
    PlanNode node,
    List<PlanTree> inputs,
    List<String> names,
    List<DataType> types,
    ScanReplicas replicas) {

  /** An aggregate call whose result is the column {@code name}. */
  record Measure(
      String name, Aggregate.Function function, boolean distinct, List<String> arguments) {
    Measure(String name, Aggregate.Function function, String... arguments) {
      this(name, function, false, List.of(arguments));
    }
  }

  record JoinKey(String left, String right, boolean nullSafe) {
    JoinKey(String left, String right) {
      this(left, right, false);
    }
  }

  record SortKey(String name, boolean descending, boolean nullsFirst) {
    static SortKey ascending(String name) {
      return new SortKey(name, false, true);
    }

    static SortKey descending(String name) {
      return new SortKey(name, true, false);
    }
  }

  static PlanTree ofRows(
      List<String> names, List<DataType> types, List<List<Object>> rows, int batchRowCount) {
    PlanNode.Values.Builder values = PlanNode.Values.newBuilder().addAllTypes(types);
    for (int start = 0; start < rows.size(); start += batchRowCount) {
      BatchBuilder batch = new BatchBuilder(types);
      rows.subList(start, Math.min(rows.size(), start + batchRowCount))
          .forEach(row -> batch.appendValues(row.toArray()));
      values.addBatches(BatchCodec.encode(batch.build()));
    }
    return new PlanTree(
        PlanNode.newBuilder().setValues(values).build(), List.of(), names, types, null);
  }

  /** Returns one BIGINT column. */
  static PlanTree ofLongs(String name, Long... values) {
    return ofRows(
        List.of(name),
        List.of(Types.BIGINT),
        Stream.of(values).map(value -> createRow(value)).toList(),
        1000);
  }

  /** Returns the numbers from 0 up to, but without, {@code count}. */
  static PlanTree ofRange(String name, int count) {
    return ofLongs(name, LongStream.range(0, count).boxed().toArray(Long[]::new));
  }

  /** {@code scanPlan} has a Scan as its only operator. */
  static PlanTree ofScan(Plan.Builder scanPlan, List<String> names) {
    PlanNode node = scanPlan.getNodes(0);
    return new PlanTree(
        node,
        List.of(),
        names,
        TestMessages.getTypes(node.getScan().getColumnsList()),
        scanPlan.getScanReplicas(0));
  }

  int indexOf(String name) {
    assertThat(names).containsOnlyOnce(name);
    return names.indexOf(name);
  }

  DataType getType(String name) {
    return types.get(indexOf(name));
  }

  /** Returns an Exchange that reads fragments which have this plan's columns. */
  PlanTree toExchange(List<PlanNode.Exchange.Source> sources) {
    PlanNode.Exchange.Builder exchange =
        PlanNode.Exchange.newBuilder().addAllTypes(types).addAllSources(sources);
    return new PlanTree(
        PlanNode.newBuilder().setExchange(exchange).build(), List.of(), names, types, null);
  }

  PlanTree filter(Term predicate) {
    return derive(
        PlanNode.newBuilder()
            .setFilter(
                PlanNode.Filter.newBuilder()
                    .setPredicate(ExpressionCodec.encode(predicate.resolve(this)))),
        names,
        types);
  }

  PlanTree project(List<String> newNames, List<Term> terms) {
    List<Expr> expressions = terms.stream().map(term -> term.resolve(this)).toList();
    PlanNode.Project.Builder project = PlanNode.Project.newBuilder();
    expressions.forEach(expression -> project.addExpressions(ExpressionCodec.encode(expression)));
    return derive(PlanNode.newBuilder().setProject(project), newNames, Expr.getTypes(expressions));
  }

  PlanTree selectColumns(String... keptNames) {
    return project(List.of(keptNames), Stream.of(keptNames).map(Term::column).toList());
  }

  PlanTree addColumn(String name, Term term) {
    return project(
        concat(names, List.of(name)),
        concat(names.stream().map(Term::column).toList(), List.of(term)));
  }

  PlanTree prefixNames(String prefix) {
    return new PlanTree(node, inputs, names.stream().map(prefix::concat).toList(), types, replicas);
  }

  PlanTree aggregate(List<String> groupNames, Measure... measures) {
    Aggregate.Builder aggregate = Aggregate.newBuilder().addAllGroupColumns(getIndexes(groupNames));
    List<String> newNames = new ArrayList<>(groupNames);
    List<DataType> newTypes = new ArrayList<>(Types.select(types, getIndexes(groupNames)));
    for (Measure measure : measures) {
      List<Integer> arguments = getIndexes(measure.arguments());
      aggregate
          .addCallsBuilder()
          .setFunction(measure.function())
          .setDistinct(measure.distinct())
          .addAllArguments(arguments);
      newNames.add(measure.name());
      newTypes.add(
          Accumulator.create(measure.function(), Types.select(types, arguments)).getResultType());
    }
    return derive(PlanNode.newBuilder().setAggregate(aggregate), newNames, newTypes);
  }

  PlanTree join(Join.Kind kind, PlanTree right, JoinKey... keys) {
    return joinWithResidual(kind, right, null, keys);
  }

  PlanTree joinWithResidual(Join.Kind kind, PlanTree right, Term residual, JoinKey... keys) {
    PlanTree pairs =
        derive(PlanNode.newBuilder(), concat(names, right.names), concat(types, right.types));
    Join.Builder join = Join.newBuilder().setKind(kind);
    for (JoinKey key : keys) {
      join.addKeysBuilder()
          .setLeftColumn(indexOf(key.left()))
          .setRightColumn(right.indexOf(key.right()))
          .setNullSafe(key.nullSafe());
    }
    if (residual != null) {
      join.setResidual(ExpressionCodec.encode(residual.resolve(pairs)));
    }
    PlanTree columns =
        switch (kind) {
          case SEMI, ANTI -> this;
          case MARK -> addColumn("mark", Term.literal(Types.BOOLEAN, null));
          default -> pairs;
        };
    return new PlanTree(
        PlanNode.newBuilder().setJoin(join).build(),
        List.of(this, right),
        columns.names,
        columns.types,
        null);
  }

  PlanTree sort(long offset, OptionalLong limit, SortKey... keys) {
    Sort.Builder sort = Sort.newBuilder().setOffset(offset);
    limit.ifPresent(sort::setLimit);
    for (SortKey key : keys) {
      sort.addKeysBuilder()
          .setColumn(indexOf(key.name()))
          .setDescending(key.descending())
          .setNullsFirst(key.nullsFirst());
    }
    return derive(PlanNode.newBuilder().setSort(sort), names, types);
  }

  PlanTree limit(long rowCount, SortKey... keys) {
    return sort(0, OptionalLong.of(rowCount), keys);
  }

  PlanTree unionAll(PlanTree other) {
    PlanNode union =
        PlanNode.newBuilder().setUnionAll(PlanNode.UnionAll.getDefaultInstance()).build();
    return new PlanTree(union, List.of(this, other), names, types, null);
  }

  Plan.Builder toPlan() {
    Plan.Builder plan = Plan.newBuilder();
    appendNodes(plan);
    return plan;
  }

  List<Integer> getIndexes(List<String> columnNames) {
    return columnNames.stream().map(this::indexOf).toList();
  }

  private void appendNodes(Plan.Builder plan) {
    PlanNode.Builder entry = node.toBuilder();
    for (PlanTree input : inputs) {
      input.appendNodes(plan);
      entry.addInputs(plan.getNodesCount() - 1);
    }
    if (replicas != null) {
      entry.getScanBuilder().setReplicasIndex(plan.getScanReplicasCount());
      plan.addScanReplicas(replicas);
    }
    plan.addNodes(entry);
  }

  private PlanTree derive(PlanNode.Builder parent, List<String> newNames, List<DataType> newTypes) {
    return new PlanTree(parent.build(), List.of(this), newNames, newTypes, null);
  }

  private static <E> List<E> concat(List<E> first, List<E> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
