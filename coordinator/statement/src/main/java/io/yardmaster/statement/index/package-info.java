/** The statements that store and build indexes, and the job that builds one. */
@NullMarked
package io.yardmaster.statement.index;

import org.jspecify.annotations.NullMarked;
