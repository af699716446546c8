/** Assembles a coordinator from its modules and front ends. */
@NullMarked
package io.yardmaster.server;

import org.jspecify.annotations.NullMarked;
