/** Loads rows into tables. {@link io.yardmaster.ingest.LoadService} is the entry point. */
@NullMarked
package io.yardmaster.ingest;

import org.jspecify.annotations.NullMarked;
