/** Reads CSV and JSON bodies as rows of text fields. It knows nothing of tables or types. */
@NullMarked
package io.yardmaster.ingest.format;

import org.jspecify.annotations.NullMarked;
