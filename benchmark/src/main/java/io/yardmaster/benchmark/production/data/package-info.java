/**
 * The tables, rows and load bodies of production traffic. A row is computed from its key and its
 * load, and never stored.
 */
@NullMarked
package io.yardmaster.benchmark.production.data;

import org.jspecify.annotations.NullMarked;
