package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.ViewDefinition;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A database, with its tables and views by name. The two share one namespace. */
public record Database(
    long id,
    String name,
    PSortedMap<String, Long> tableIds,
    PSortedMap<String, ViewDefinition> views) {
  public Database(long id, String name) {
    this(id, name, TreePMap.empty(), TreePMap.empty());
  }

  public Database withName(String newName) {
    return new Database(id, newName, tableIds, views);
  }

  public Database withTableIds(PSortedMap<String, Long> newTableIds) {
    return new Database(id, name, newTableIds, views);
  }

  public Database withViews(PSortedMap<String, ViewDefinition> newViews) {
    return new Database(id, name, tableIds, newViews);
  }
}
