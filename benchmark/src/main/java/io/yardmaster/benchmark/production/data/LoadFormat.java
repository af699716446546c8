package io.yardmaster.benchmark.production.data;

import java.util.Locale;

/** The encodings of a load's body. */
public enum LoadFormat {
  CSV,
  JSON_LINES,
  JSON_ARRAY;

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
