/**
 * Immutable syntax trees of queries and expressions. Names are unresolved, and nothing is typed.
 */
@NullMarked
package io.yardmaster.sql.tree;

import org.jspecify.annotations.NullMarked;
