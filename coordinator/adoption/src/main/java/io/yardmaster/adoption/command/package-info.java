/** The adopt and export commands. */
@NullMarked
package io.yardmaster.adoption.command;

import org.jspecify.annotations.NullMarked;
