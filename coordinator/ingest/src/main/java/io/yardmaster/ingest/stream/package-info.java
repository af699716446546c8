/** Doris's Stream Load, apart from HTTP: headers, column mapping, filtering, two-phase commit. */
@NullMarked
package io.yardmaster.ingest.stream;

import org.jspecify.annotations.NullMarked;
