/** The job that reads every replica periodically, and the digests that it compares. */
@NullMarked
package io.yardmaster.jobs.replicacheck;

import org.jspecify.annotations.NullMarked;
