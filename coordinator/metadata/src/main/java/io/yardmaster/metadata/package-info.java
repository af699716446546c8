/** The immutable metadata image, which every coordinator builds by replaying the journal. */
@NullMarked
package io.yardmaster.metadata;

import org.jspecify.annotations.NullMarked;
