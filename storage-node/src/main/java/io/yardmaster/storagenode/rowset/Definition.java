package io.yardmaster.storagenode.rowset;

import com.google.protobuf.ByteString;

/** A schema or a layout: shared by many replicas or runs, and so held and stored only once. */
public sealed interface Definition permits Layout, ReplicaSchema {
  /** Returns the Protocol Buffers encoding, which identifies the definition. */
  ByteString encoding();
}
