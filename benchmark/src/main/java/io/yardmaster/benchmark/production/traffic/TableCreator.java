package io.yardmaster.benchmark.production.traffic;

import com.google.common.collect.Lists;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.query.TrackingQueries;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Creates one driver's tables, and the database and the dimensions that all drivers share. */
public record TableCreator(CoordinatorClient coordinator, String database) {
  private static final int CONCURRENCY = 4;

  public void createTables(List<FactTable> tables, Domains domains) {
    coordinator.executeSql("CREATE DATABASE IF NOT EXISTS " + database);
    executeStatements(domains.formatDimensionStatements());
    List<String> statements =
        tables.stream().map(table -> table.formatCreateStatement(domains.getClock())).toList();
    Lists.partition(statements, Math.max(1, statements.size() / CONCURRENCY)).parallelStream()
        .forEach(this::executeStatements);
    if (tables.stream().anyMatch(table -> table.kind().isTracking())) {
      executeStatements(TrackingQueries.VIEW_STATEMENTS);
    }
  }

  private void executeStatements(List<String> statements) {
    try (Connection connection = coordinator.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("USE " + database);
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new ClusterException("Cannot create the tables of database=" + database, e);
    }
  }
}
