/** The statements of production traffic, each with a model of its result. */
@NullMarked
package io.yardmaster.benchmark.production.query;

import org.jspecify.annotations.NullMarked;
