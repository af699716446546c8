/**
 * Statements that the master executes as journal commands: DDL, accounts and cluster membership.
 */
@NullMarked
package io.yardmaster.statement.command;

import org.jspecify.annotations.NullMarked;
