package io.yardmaster.server;

import java.util.ResourceBundle;

/** The release that this program belongs to. */
public final class Release {
  private Release() {}

  public static String getVersion() {
    return ResourceBundle.getBundle("release").getString("version");
  }
}
