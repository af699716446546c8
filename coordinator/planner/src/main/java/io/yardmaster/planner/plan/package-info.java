/**
 * The planner's result: fully typed operator trees that the query executor distributes and runs.
 */
@NullMarked
package io.yardmaster.planner.plan;

import org.jspecify.annotations.NullMarked;
