package io.yardmaster.rpc;

/**
 * A traffic class towards a storage node. Each has its own connection, so that large writes or
 * result pages delay neither a publish nor a heartbeat.
 */
public enum TrafficClass {
  HEARTBEAT,
  ORDER,
  WRITE,
  QUERY
}
