/** Sessions, and the dispatch of each SQL statement to the package that executes it. */
@NullMarked
package io.yardmaster.statement;

import org.jspecify.annotations.NullMarked;
