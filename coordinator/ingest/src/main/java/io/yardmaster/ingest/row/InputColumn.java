package io.yardmaster.ingest.row;

import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.format.TextColumn;

/** The values that a load supplies for one column, before their conversion. */
public sealed interface InputColumn {
  /** The results of an expression or a query, in any type. */
  record Computed(Vector values) implements InputColumn {}

  /** A field of a file. */
  record Parsed(TextColumn texts) implements InputColumn {}
}
