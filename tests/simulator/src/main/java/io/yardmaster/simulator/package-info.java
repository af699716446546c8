/**
 * Runs the production master, load and scan code on a virtual clock under random faults. A seed
 * determines a whole run.
 */
@NullMarked
package io.yardmaster.simulator;

import org.jspecify.annotations.NullMarked;
