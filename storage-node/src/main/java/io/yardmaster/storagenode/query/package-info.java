/** Runs query fragments and serves their output (rules Q4 and Q5). */
@NullMarked
package io.yardmaster.storagenode.query;

import org.jspecify.annotations.NullMarked;
