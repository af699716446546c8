package io.yardmaster.query.operator;

import io.yardmaster.engine.vector.Vector;

/** One call of a window, over the {@link WindowRows} of one segment. */
interface WindowFunction {
  /** Returns the result for each row of the current block. It is called once for every block. */
  Vector computeBlock();

  /** Releases the function's memory and files. */
  default void release() {}
}
