/**
 * Two-phase loads that share versions: where their rows wait, and how their second phase gets them
 * back. See journal/shared-precommits.md.
 */
@NullMarked
package io.yardmaster.ingest.precommit;

import org.jspecify.annotations.NullMarked;
