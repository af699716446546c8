package io.yardmaster.acceptance.cache;

import static io.yardmaster.acceptance.cache.GeneratedTable.DATABASE;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.acceptance.cache.GeneratedTable.Model;
import io.yardmaster.acceptance.cache.TableWriter.Ddl;
import io.yardmaster.acceptance.cache.TableWriter.Write;
import io.yardmaster.cli.cluster.Member;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Generated tables, with the writes, DDL and panels that one seed determines. */
final class GeneratedWorkload {
  private static final int THREAD_COUNT = Integer.getInteger("yardmaster.threadCount", 6);

  private final SplittableRandom random;
  private final List<Member> coordinators;
  private final Panel.Kind panelKind;
  private final int panelsPerTable;
  private final List<GeneratedTable> tables = new ArrayList<>();
  private final List<Panel> panels = new ArrayList<>();

  /** Creates the database and its dimension tables. */
  GeneratedWorkload(
      long seed, List<Member> coordinators, Panel.Kind panelKind, int panelsPerTable) {
    this.panelKind = panelKind;
    this.random = new SplittableRandom(seed);
    this.coordinators = coordinators;
    this.panelsPerTable = panelsPerTable;
    executeSql("CREATE DATABASE " + DATABASE);
    executeSql(
        "CREATE TABLE %s.regions (hub_id INT, region INT) UNIQUE KEY (hub_id) DISTRIBUTED BY HASH (hub_id) BUCKETS 1"
            .formatted(DATABASE));
    executeSql(
        "INSERT INTO %s.regions VALUES (0, 0), (1, 1), (2, 1), (3, NULL)".formatted(DATABASE));
    createDimensionWriter(coordinators).createTables();
  }

  /** Creates and loads one more table of each model, and generates its panels. */
  @CanIgnoreReturnValue
  List<GeneratedTable> addTables() {
    List<GeneratedTable> addedTables = new ArrayList<>();
    for (Model model : Model.values()) {
      GeneratedTable table = GeneratedTable.generate("t" + tables.size(), model, random);
      createWriter(table, coordinators).createTable();
      tables.add(table);
      addedTables.add(table);
      for (int index = 0; index < panelsPerTable; index++) {
        panels.add(generatePanel(table));
      }
    }
    return addedTables;
  }

  List<GeneratedTable> getTables() {
    return tables;
  }

  void replacePanel() {
    panels.set(random.nextInt(panels.size()), generatePanel(chooseFrom(tables)));
  }

  /** Applies {@code ddl} to one of {@code candidates}. */
  void applyDdl(Ddl ddl, List<GeneratedTable> candidates) {
    createWriter(chooseFrom(candidates), coordinators).applyDdl(ddl);
    if (ddl.replacesPartitions()) {
      createDimensionWriter(coordinators).applyDdl();
    }
  }

  void writeLargeDimensions() {
    createDimensionWriter(coordinators).writeTables();
  }

  void writeDimensionTable() {
    executeSql(
        "INSERT INTO %s.regions VALUES (%d, %d)"
            .formatted(DATABASE, random.nextInt(5), random.nextInt(3)));
  }

  /** Two writers for each table run at once, so versions are shared and their order varies. */
  void writeTables(List<Member> runningCoordinators) {
    List<Runnable> tasks = new ArrayList<>();
    for (GeneratedTable table : tables) {
      TableWriter writer = createWriter(table, runningCoordinators);
      List<Write> writes = new ArrayList<>(List.of(Write.values()));
      Collections.shuffle(writes, random);
      tasks.add(() -> writes.subList(0, 4).forEach(writer::applyWrite));
      TableWriter loader = createWriter(table, runningCoordinators);
      tasks.add(() -> loader.applyWrite(Write.LOAD));
    }
    tasks.add(createDimensionWriter(runningCoordinators)::writeTables);
    runConcurrently(tasks);
  }

  /**
   * Scans {@code queryCount} queries, and compares each with the answer of every coordinator. The
   * first query of each panel is sampled before any could build an entry, so a maintained sample
   * comes from an entry that has advanced over the last writes.
   */
  void compareAnswers(int queryCount, AnswerComparer.Counters counters) {
    compareAnswers(coordinators, queryCount, counters);
  }

  void compareAnswers(
      List<Member> runningCoordinators, int queryCount, AnswerComparer.Counters counters) {
    List<String> queries = new ArrayList<>();
    Map<Panel, String> firstQueries = new LinkedHashMap<>();
    while (queries.size() < queryCount) {
      Panel panel = chooseFrom(panels);
      queries.add(panel.generateSql(random));
      firstQueries.putIfAbsent(panel, queries.getLast());
    }
    runComparer(
        runningCoordinators,
        runningCoordinators.getFirst(),
        "UTC",
        counters,
        comparer -> firstQueries.values().forEach(comparer::sampleSources));

    List<Runnable> tasks = new ArrayList<>();
    for (List<String> threadQueries :
        Lists.partition(queries, Math.ceilDiv(queryCount, THREAD_COUNT))) {
      Member scanningCoordinator = chooseFrom(runningCoordinators);
      String timeZone = tasks.size() % 2 == 0 ? "UTC" : "America/New_York";
      tasks.add(
          () ->
              runComparer(
                  runningCoordinators,
                  scanningCoordinator,
                  timeZone,
                  counters,
                  comparer -> comparer.compareAnswers(threadQueries)));
    }
    runConcurrently(tasks);
  }

  <T> T chooseFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private Panel generatePanel(GeneratedTable table) {
    GeneratedTable otherTable = panelKind == Panel.Kind.KEYED ? chooseFrom(tables) : table;
    return Panel.generate(panelKind, table, otherTable, random);
  }

  private static void runComparer(
      List<Member> runningCoordinators,
      Member scanningCoordinator,
      String timeZone,
      AnswerComparer.Counters counters,
      Consumer<AnswerComparer> action) {
    try (var comparer =
        new AnswerComparer(runningCoordinators, scanningCoordinator, timeZone, counters)) {
      action.accept(comparer);
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot open or close a session", e);
    }
  }

  private TableWriter createWriter(GeneratedTable table, List<Member> runningCoordinators) {
    return new TableWriter(table, chooseFrom(runningCoordinators).client(), random.split());
  }

  private LargeDimensions createDimensionWriter(List<Member> runningCoordinators) {
    return new LargeDimensions(chooseFrom(runningCoordinators).client(), random.split());
  }

  private void executeSql(String sql) {
    coordinators.getFirst().client().executeSql(sql);
  }

  private static void runConcurrently(List<Runnable> tasks) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      tasks.stream()
          .map(task -> CompletableFuture.runAsync(task, executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
