package io.yardmaster.consensus;

/** The member that leads the journal in {@code term}, by its RPC address. */
public record Leader(String address, long term) {}
