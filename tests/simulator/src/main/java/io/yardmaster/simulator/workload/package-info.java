/** Clients, and the check of their history against promises 1 to 3. */
@NullMarked
package io.yardmaster.simulator.workload;

import org.jspecify.annotations.NullMarked;
