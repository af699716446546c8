/** Fakes and fixtures for the tests of query execution. */
@NullMarked
package io.yardmaster.query.testing;

import org.jspecify.annotations.NullMarked;
