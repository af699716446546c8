package io.yardmaster.storagenode.query;

/** Identifies a fragment on one node. */
record FragmentId(long queryId, int fragmentId) {
  @Override
  public String toString() {
    return "query_id=" + queryId + ", fragment_id=" + fragmentId;
  }
}
