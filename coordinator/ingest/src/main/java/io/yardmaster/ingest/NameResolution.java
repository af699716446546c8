package io.yardmaster.ingest;

import io.yardmaster.metadata.CopySources;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import java.util.Map;
import java.util.Set;

/**
 * Describes the image in which a write looked up the name of its table.
 *
 * @param sourceIndexes the {@link CopySources} of the rows that the write has read in that image
 */
public record NameResolution(
    String databaseName, long journalIndex, Map<Long, Long> sourceIndexes) {
  static NameResolution of(Table table, MetadataImage image) {
    return of(table, image, Set.of());
  }

  static NameResolution of(Table table, MetadataImage image, Set<Long> sourceTableIds) {
    Database database = image.catalog().databases().get(table.databaseId());
    return new NameResolution(
        database == null ? "" : database.name(),
        image.journalIndex(),
        CopySources.collectForQuery(sourceTableIds, image));
  }
}
