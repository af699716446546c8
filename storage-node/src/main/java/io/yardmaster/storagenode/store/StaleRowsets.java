package io.yardmaster.storagenode.store;

/**
 * The rowsets that one merge or clone replaced (P5). They are rarely read and far outnumber the
 * live ones, so their list is a block of the log, and only this summary occupies memory.
 *
 * @param segmentIds the segments that hold the list and the rowsets' blocks
 */
public record StaleRowsets(
    long startVersion,
    long endVersion,
    long replacedAtMillis,
    long listAddress,
    int listLength,
    int[] segmentIds) {}
