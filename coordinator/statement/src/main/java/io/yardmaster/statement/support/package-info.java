/** Small utilities that all statement packages share. */
@NullMarked
package io.yardmaster.statement.support;

import org.jspecify.annotations.NullMarked;
