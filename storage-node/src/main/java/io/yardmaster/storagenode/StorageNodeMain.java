package io.yardmaster.storagenode;

import io.yardmaster.engine.EngineException;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.runtime.NodeLog;
import java.io.IOException;
import java.io.Reader;
import java.net.UnknownHostException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Runs a node in the foreground: {@code StorageNodeMain --config FILE}. */
public final class StorageNodeMain {
  private static final int EXIT_FAILURE = 1;
  private static final int EXIT_USAGE = 2;
  private static final String USAGE = "Usage: yardmaster storage-node --config FILE";

  private StorageNodeMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2 || !arguments[0].equals("--config")) {
      System.err.println(USAGE);
      System.exit(EXIT_USAGE);
    }
    Thread.setDefaultUncaughtExceptionHandler(StorageNodeMain::haltProcess);
    try (Reader file = Files.newBufferedReader(Path.of(arguments[1]))) {
      Properties properties = new Properties();
      properties.load(file);
      StorageNode node = new StorageNode(NodeSettings.parse(properties));
      System.out.println("Storage node listening on " + node.getAddress());
    } catch (IOException | IllegalArgumentException | EngineException | DamagedDataException e) {
      // The message of these two is only a name.
      boolean needsType = e instanceof FileSystemException || e instanceof UnknownHostException;
      System.err.println("Cannot start the storage node: " + (needsType ? e : e.getMessage()));
      System.exit(EXIT_FAILURE);
    }
  }

  /**
   * After a failed fsync or any unforeseen error, only recovery from the log is trustworthy (O4).
   */
  private static void haltProcess(Thread thread, Throwable failure) {
    try {
      NodeLog.logFailure("Stopping after a failure in thread=" + thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }
}
