/**
 * Applies journal records. Replay decides every outcome, and is deterministic: it reads no clock,
 * network or random source.
 */
@NullMarked
package io.yardmaster.metadata.replay;

import org.jspecify.annotations.NullMarked;
