/** Runs the test classes of all modules in parallel JVMs. See journal/parallel-tests.md. */
@NullMarked
package io.yardmaster.runner;

import org.jspecify.annotations.NullMarked;
