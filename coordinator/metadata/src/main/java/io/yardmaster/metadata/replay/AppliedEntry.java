package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Outcome;
import java.util.List;

/**
 * The image after a journal entry, each record's outcome, and the versions that became visible, in
 * order.
 */
public record AppliedEntry(
    MetadataImage image, List<Outcome> outcomes, List<VersionChange> versionChanges) {
  AppliedEntry(MetadataImage image, List<Outcome> outcomes) {
    this(image, outcomes, List.of());
  }
}
