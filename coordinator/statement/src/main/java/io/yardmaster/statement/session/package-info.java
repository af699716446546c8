/** The state of a session and of its running statement. */
@NullMarked
package io.yardmaster.statement.session;

import org.jspecify.annotations.NullMarked;
