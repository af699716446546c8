package io.yardmaster.metadata;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.LabelRelease;
import io.yardmaster.metadata.proto.ViewDefinition;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A database, with its tables and views by name. The two share one namespace. */
public record Database(
    long id,
    String name,
    PSortedMap<String, Long> tableIds,
    PSortedMap<String, ViewDefinition> views,
    List<LabelRelease> labelReleases) {
  public Database(long id, String name) {
    this(id, name, TreePMap.empty(), TreePMap.empty(), List.of());
  }

  public Database withName(String newName) {
    return new Database(id, newName, tableIds, views, labelReleases);
  }

  /** Adds {@code view}, or throws {@code TABLE_EXISTS}. */
  public Database withView(ViewDefinition view) {
    checkNameIsFree(view.getName());
    return new Database(id, name, tableIds, views.plus(view.getName(), view), labelReleases);
  }

  public Database withoutView(String viewName) {
    return new Database(id, name, tableIds, views.minus(viewName), labelReleases);
  }

  public Database withLabelReleases(List<LabelRelease> newReleases) {
    return new Database(id, name, tableIds, views, newReleases);
  }

  Database withTable(Table table) {
    checkNameIsFree(table.name());
    return new Database(id, name, tableIds.plus(table.name(), table.id()), views, labelReleases);
  }

  Database withoutTable(String tableName) {
    return new Database(id, name, tableIds.minus(tableName), views, labelReleases);
  }

  private void checkNameIsFree(String newName) {
    if (tableIds.containsKey(newName) || views.containsKey(newName)) {
      throw new YardmasterException(
          ErrorCode.TABLE_EXISTS, "Table '%s.%s' already exists".formatted(name, newName));
    }
  }
}
