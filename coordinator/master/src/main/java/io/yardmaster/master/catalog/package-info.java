/** Executes DDL commands, creates their replicas, and runs the catalog's scheduled work. */
@NullMarked
package io.yardmaster.master.catalog;

import org.jspecify.annotations.NullMarked;
