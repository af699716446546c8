package io.yardmaster.routineload;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.routineload.proto.JobDefinition;

/** Decides whether the account of a job may still load into its table. */
@FunctionalInterface
public interface LoadPrivilegeCheck {
  /** Throws {@code ACCESS_DENIED} if it may not. */
  void checkLoadPrivilege(MetadataImage image, JobDefinition definition, Table table);
}
