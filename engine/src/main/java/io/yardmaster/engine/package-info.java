/**
 * Column batches, expressions and relational operators, shared by storage nodes and coordinators.
 * Nothing here touches a disk, a network or a wall clock, or starts a thread.
 *
 * <p>Each package depends only on those before it: {@code type}, {@code vector}, {@code
 * expression}, {@code function}, {@code operator}, {@code plan}.
 */
@NullMarked
package io.yardmaster.engine;

import org.jspecify.annotations.NullMarked;
