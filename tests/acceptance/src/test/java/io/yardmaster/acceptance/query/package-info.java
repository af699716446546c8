/** Compares the answers of a running cluster with those of DuckDB. */
@NullMarked
package io.yardmaster.acceptance.query;

import org.jspecify.annotations.NullMarked;
