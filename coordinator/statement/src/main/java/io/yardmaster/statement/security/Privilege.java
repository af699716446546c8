package io.yardmaster.statement.security;

import io.yardmaster.metadata.proto.Grant;

/** The privileges of Doris. Grants store them by name. */
public enum Privilege {
  /** Changes the cluster's membership. */
  NODE_PRIV,
  /** Implies every other privilege except {@link #NODE_PRIV}. */
  ADMIN_PRIV,
  GRANT_PRIV,
  SELECT_PRIV,
  /** Stream Load, INSERT, UPDATE, DELETE and TRUNCATE. */
  LOAD_PRIV,
  ALTER_PRIV,
  CREATE_PRIV,
  DROP_PRIV;

  /** Returns whether the privilege can be granted only on {@code *.*}. */
  public boolean isGlobalOnly() {
    return this == NODE_PRIV || this == ADMIN_PRIV;
  }

  boolean isImpliedBy(Grant grant) {
    return grant.getPrivilege().equals(name())
        || (this != NODE_PRIV && grant.getPrivilege().equals(ADMIN_PRIV.name()));
  }
}
