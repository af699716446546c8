/** What the planner needs to know of the session and the catalog. */
@NullMarked
package io.yardmaster.planner.context;

import org.jspecify.annotations.NullMarked;
