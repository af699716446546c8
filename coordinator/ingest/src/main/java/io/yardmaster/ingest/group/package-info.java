/**
 * Group commit that keeps labels: small loads share a transaction, and each has its own reply.
 * Confined to the ingest event loop unless stated otherwise. See journal/group-commit.md.
 */
@NullMarked
package io.yardmaster.ingest.group;

import org.jspecify.annotations.NullMarked;
