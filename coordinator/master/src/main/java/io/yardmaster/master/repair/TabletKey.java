package io.yardmaster.master.repair;

/** Locates a tablet in an image. */
record TabletKey(long partitionId, int bucket) {}
