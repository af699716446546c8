package io.yardmaster.ingest.transaction;

/** Identifies a label, which is unique within its database (S7). */
public record LabelKey(long databaseId, String label) {}
