/** Compares the node, under random orders, with a naive implementation of R4 to R6 and W5. */
@NullMarked
package io.yardmaster.storagenode.model;

import org.jspecify.annotations.NullMarked;
