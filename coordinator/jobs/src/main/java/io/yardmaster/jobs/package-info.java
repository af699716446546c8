/** Long work that survives a failover (S15). Start at {@link io.yardmaster.jobs.JobKind}. */
@NullMarked
package io.yardmaster.jobs;

import org.jspecify.annotations.NullMarked;
