/** The replicated state that grows without bound and so lives on disk: labels and outcomes. */
@NullMarked
package io.yardmaster.metadata.history;

import org.jspecify.annotations.NullMarked;
