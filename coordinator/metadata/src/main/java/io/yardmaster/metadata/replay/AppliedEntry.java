package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Outcome;
import java.util.List;

/** The image after a journal entry, and the outcome of each of its records. */
public record AppliedEntry(MetadataImage image, List<Outcome> outcomes) {}
