package io.yardmaster.cli;

import java.util.concurrent.Callable;

/**
 * A picocli command that a module above this one contributes through {@link
 * java.util.ServiceLoader}.
 */
public interface Subcommand extends Callable<Integer> {}
