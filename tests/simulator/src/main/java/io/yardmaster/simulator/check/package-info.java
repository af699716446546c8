/**
 * The safety rules S1 to S10, and convergence. The checks count majorities themselves, from what
 * the nodes answered.
 */
@NullMarked
package io.yardmaster.simulator.check;

import org.jspecify.annotations.NullMarked;
