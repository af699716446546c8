/** The master's part of a load: journal the commit, publish it, and journal its visibility. */
@NullMarked
package io.yardmaster.master.transaction;

import org.jspecify.annotations.NullMarked;
