/** The protocol's data types, and single values of them as Java objects, literals and text. */
@NullMarked
package io.yardmaster.engine.type;

import org.jspecify.annotations.NullMarked;
