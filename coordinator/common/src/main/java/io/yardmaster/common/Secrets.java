package io.yardmaster.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Secrets are read from files, which keeps them out of process lists and configuration dumps. */
public final class Secrets {
  private Secrets() {}

  /** Returns the stripped text of the file that {@code setting} names, or "" if it names none. */
  public static String readSecret(Settings settings, Setting<String> setting) {
    String file = settings.get(setting);
    if (file.isEmpty()) {
      return "";
    }
    String secret;
    try {
      secret = Files.readString(Path.of(file)).strip();
    } catch (IOException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING, "Cannot read %s=%s: %s".formatted(setting.name(), file, e), e);
    }
    if (secret.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING, "%s=%s is empty".formatted(setting.name(), file));
    }
    return secret;
  }
}
