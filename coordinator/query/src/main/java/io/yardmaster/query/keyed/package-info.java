/** Finds the subplans that keyed views can answer, and replaces them by their answers. */
@NullMarked
package io.yardmaster.query.keyed;

import org.jspecify.annotations.NullMarked;
