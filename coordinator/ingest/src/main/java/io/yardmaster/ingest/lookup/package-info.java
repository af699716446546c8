/**
 * Loads that are right only for certain stored rows. They look their keys up, and commit on the
 * versions that they read (S4). See journal/stored-row-lookups.md.
 */
@NullMarked
package io.yardmaster.ingest.lookup;

import org.jspecify.annotations.NullMarked;
