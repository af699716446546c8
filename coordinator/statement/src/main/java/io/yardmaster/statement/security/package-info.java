/** Authentication and privileges, shared by the MySQL and HTTP front ends. */
@NullMarked
package io.yardmaster.statement.security;

import org.jspecify.annotations.NullMarked;
