package io.yardmaster.statement.security;

import com.google.common.net.InetAddresses;
import com.google.re2j.Pattern;
import java.net.InetAddress;

/** The host part of an account: {@code localhost}, or an IP address with the wildcards of LIKE. */
public final class HostPatterns {
  private static final String LOCALHOST = "localhost";
  private static final Pattern ADDRESS_PATTERN = Pattern.compile("[0-9a-fA-F.:%_]{1,64}");

  private HostPatterns() {}

  public static boolean isValid(String pattern) {
    return pattern.equals(LOCALHOST) || ADDRESS_PATTERN.matches(pattern);
  }

  static boolean matchesAddress(String pattern, InetAddress address) {
    return switch (pattern) {
      case "", AccountDirectory.ANY_HOST -> true;
      case LOCALHOST -> address.isLoopbackAddress();
      default ->
          isValid(pattern)
              && Pattern.matches(
                  "(?i)" + pattern.replace(".", "\\.").replace("_", ".").replace("%", ".*"),
                  InetAddresses.toAddrString(address));
    };
  }
}
