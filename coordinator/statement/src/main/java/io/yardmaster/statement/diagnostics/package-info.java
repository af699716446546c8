/** What operators need after the fact: failed loads, query profiles and traffic by table. */
@NullMarked
package io.yardmaster.statement.diagnostics;

import org.jspecify.annotations.NullMarked;
