/** Checks the answers of production traffic against summaries of its loads. */
@NullMarked
package io.yardmaster.benchmark.production.check;

import org.jspecify.annotations.NullMarked;
