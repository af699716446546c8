/** The elected master, and its assembly with the client side into one coordinator's core. */
@NullMarked
package io.yardmaster.master;

import org.jspecify.annotations.NullMarked;
