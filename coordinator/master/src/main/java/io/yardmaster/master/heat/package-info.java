/**
 * Measures the heat of partitions: the rate of their writes and scans. It is soft state, which a
 * new master measures again within seconds. journal/heat-placement.md has the design.
 */
@NullMarked
package io.yardmaster.master.heat;

import org.jspecify.annotations.NullMarked;
