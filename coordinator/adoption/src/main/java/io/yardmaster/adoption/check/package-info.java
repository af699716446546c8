/** Compares a manifest with the nodes. Nothing in this package changes them. */
@NullMarked
package io.yardmaster.adoption.check;

import org.jspecify.annotations.NullMarked;
