/** The manifest file, and its conversion from and to a metadata image. */
@NullMarked
package io.yardmaster.adoption.manifest;

import org.jspecify.annotations.NullMarked;
