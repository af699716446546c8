/**
 * Measures tables, statements and nodes on each coordinator, and sums the coordinators' reports.
 */
@NullMarked
package io.yardmaster.statement.activity;

import org.jspecify.annotations.NullMarked;
