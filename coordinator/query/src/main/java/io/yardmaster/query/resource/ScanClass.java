package io.yardmaster.query.resource;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.ResourceGroup;
import org.jspecify.annotations.Nullable;

/** The scans that never wait for each other's permits, from the cheapest to the most costly. */
enum ScanClass {
  /** Its fragments wait in {@link Admission#getPointQueues}. */
  POINT(null),
  /** Its fragments wait in {@link Admission#getSmallQueues}. */
  SMALL(null),
  MEDIUM(ResourceGroup.MEDIUM_QUERIES),
  LARGE(ResourceGroup.LARGE_QUERIES),
  EXPORT(ResourceGroup.EXPORTS);

  private final @Nullable ResourceGroup group;

  ScanClass(@Nullable ResourceGroup group) {
    this.group = group;
  }

  /** Returns the group of the query's permit, or null if only its fragments take permits. */
  @Nullable ResourceGroup getGroup() {
    return group;
  }
}
