/** The permits and memory that a query takes from admission. */
@NullMarked
package io.yardmaster.query.resource;

import org.jspecify.annotations.NullMarked;
