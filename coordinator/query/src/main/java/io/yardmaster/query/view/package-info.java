/** Decides which stages incrementally maintained views can answer. */
@NullMarked
package io.yardmaster.query.view;

import org.jspecify.annotations.NullMarked;
