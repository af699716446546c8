/** Divides a logical plan into stages for the storage nodes and a part for the coordinator. */
@NullMarked
package io.yardmaster.query.plan;

import org.jspecify.annotations.NullMarked;
