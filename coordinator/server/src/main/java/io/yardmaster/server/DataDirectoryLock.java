package io.yardmaster.server;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.PrivateDirectories;
import io.yardmaster.common.YardmasterException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Excludes other coordinators from a data directory. It is taken before anything else is opened,
 * because opening the label index deletes the files of the previous process.
 */
final class DataDirectoryLock {
  private DataDirectoryLock() {}

  /** Creates {@code directory} if needed, and holds the lock until the result is closed. */
  static Closeable lockDirectory(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            PrivateDirectories.createDirectories(directory).resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING, "Another coordinator is using data_directory=" + directory);
    }
    return channel;
  }
}
