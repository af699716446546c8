package io.yardmaster.storagenode.store;

/** The numbers that precede each kind of {@link Change} in storage. */
final class ChangeTags {
  static final int SET_STORE_ID = 1;
  static final int SET_IDENTITY = 2;
  static final int ADD_REPLICA = 3;
  static final int DROP_REPLICA = 4;
  static final int STAGE_ROWSET = 5;
  static final int DISCARD_STAGED_ROWSET = 6;
  static final int PUBLISH_ROWSET = 7;
  static final int REPLACE_ROWSETS = 8;
  static final int ADD_STALE_ROWSETS = 9;
  static final int EXPIRE_STALE_ROWSETS = 10;
  static final int MARK_CORRUPT = 11;

  private ChangeTags() {}
}
