/** The reference node under crashes, damaged files and invalid requests. */
@NullMarked
package io.yardmaster.storagenode.fault;

import org.jspecify.annotations.NullMarked;
