package io.yardmaster.master.repair;

import io.yardmaster.metadata.proto.StorageNode;

/** A rebalancing step: the tablet's replica on one node is replaced by one on another. */
record Move(TabletKey tablet, long sourceNodeId, StorageNode destination) {}
