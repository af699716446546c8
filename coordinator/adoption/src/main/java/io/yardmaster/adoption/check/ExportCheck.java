package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import java.io.IOException;
import java.nio.file.Path;

/** Reads an export back as an adoption would, so that an unusable backup shows at once. */
public final class ExportCheck {
  private ExportCheck() {}

  /** Throws unless {@code file} is valid, and gives the tables of {@code image} their schemas. */
  public static void checkManifest(Path file, MetadataImage image) throws IOException {
    try (ManifestReader reader = new ManifestReader(file)) {
      MetadataImage manifest = reader.readImage();
      reader.streamLabelBatches().forEach(_ -> {}); // Reading validates them.
      for (Table table : image.catalog().tables().values()) {
        String expected = SchemaCheck.describeTable(table);
        String actual =
            SchemaCheck.describeTable(requireNonNull(manifest.catalog().tables().get(table.id())));
        if (!actual.equals(expected)) {
          throw new YardmasterException(
              ErrorCode.INVALID_DATA,
              "The ddl of table '%s' (id=%d) yields %s, expected %s"
                  .formatted(table.name(), table.id(), actual, expected));
        }
      }
    }
  }
}
