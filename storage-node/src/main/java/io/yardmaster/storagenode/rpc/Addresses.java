package io.yardmaster.storagenode.rpc;

import io.yardmaster.engine.EngineException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the protocol's "host:port" addresses. */
public final class Addresses {
  private static final Pattern ADDRESS = Pattern.compile("(\\S{1,255}):([0-9]{1,5})");
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Returns the address without resolving its host, or throws INVALID_ARGUMENT. */
  public static InetSocketAddress parseAddress(String fieldName, String address) {
    Matcher matcher = ADDRESS.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw EngineException.invalidArgument(
          "%s='%.300s', expected host:port".formatted(fieldName, address));
    }
    return InetSocketAddress.createUnresolved(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /** Like {@link #parseAddress}, and looks the host up. */
  public static InetSocketAddress resolveAddress(String fieldName, String address)
      throws UnknownHostException {
    InetSocketAddress unresolved = parseAddress(fieldName, address);
    return new InetSocketAddress(
        InetAddress.getByName(unresolved.getHostString()), unresolved.getPort());
  }
}
