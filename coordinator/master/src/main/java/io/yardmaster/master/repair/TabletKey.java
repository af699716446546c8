package io.yardmaster.master.repair;

/** Locates a tablet in an image. */
public record TabletKey(long partitionId, int bucket) {}
