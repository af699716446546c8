/**
 * Brings the nodes back in line with the image. Reports, publishes and scans only say which tablets
 * to check; each repair step follows from a fresh observation of that tablet's replicas.
 */
@NullMarked
package io.yardmaster.master.repair;

import org.jspecify.annotations.NullMarked;
