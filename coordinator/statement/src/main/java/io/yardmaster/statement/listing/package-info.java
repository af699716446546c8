/** Tables that the coordinator computes: information_schema and the results of SHOW. */
@NullMarked
package io.yardmaster.statement.listing;

import org.jspecify.annotations.NullMarked;
