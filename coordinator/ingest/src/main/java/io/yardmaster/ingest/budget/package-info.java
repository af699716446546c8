/**
 * Decides how often a partition may get a version, so that compaction keeps up at whatever rates
 * the nodes have. Confined to the ingest event loop. See journal/version-budget.md.
 */
@NullMarked
package io.yardmaster.ingest.budget;

import org.jspecify.annotations.NullMarked;
