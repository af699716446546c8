package io.yardmaster.ingest;

import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;

/** Describes the image in which a write looked up the name of its table. */
public record NameResolution(String databaseName, long journalIndex) {
  static NameResolution of(Table table, MetadataImage image) {
    Database database = image.catalog().databases().get(table.databaseId());
    return new NameResolution(database == null ? "" : database.name(), image.journalIndex());
  }
}
