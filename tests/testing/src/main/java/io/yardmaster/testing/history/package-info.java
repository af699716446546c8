/** Records what clients sent and received, and checks the record against promises 1 to 3. */
@NullMarked
package io.yardmaster.testing.history;

import org.jspecify.annotations.NullMarked;
