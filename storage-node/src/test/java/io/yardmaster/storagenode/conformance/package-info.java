/** A test for each numbered rule of {@code protocol/SPEC.md}. Its name starts with the rule. */
@NullMarked
package io.yardmaster.storagenode.conformance;

import org.jspecify.annotations.NullMarked;
