package io.yardmaster.acceptance.issues;

/**
 * The failure of the assertion that an open bug violates. It is the only exception that a test of a
 * known issue is expected to throw, so a failure of its set-up still fails the build.
 */
final class KnownIssueError extends AssertionError {
  private static final long serialVersionUID = 1;

  private KnownIssueError(AssertionError cause) {
    super(cause.getMessage(), cause);
  }

  /** Runs the last assertion of a test, which holds once the bug is fixed. */
  static void assertCorrectBehavior(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError e) {
      throw new KnownIssueError(e);
    }
  }
}
