package io.yardmaster.statement.security;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.net.HostAndPort;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.rpc.RpcSettings;
import java.net.InetSocketAddress;
import java.util.List;

/** Settings of client authentication and TLS. */
public final class SecuritySettings {
  public static final Setting<String> ROOT_PASSWORD_FILE =
      Setting.ofString(
          "root_password_file",
          "",
          "File with the password that root has until SET PASSWORD stores another.");
  public static final Setting<String> CLIENT_TLS_CERTIFICATE_FILE =
      Setting.ofString(
          "client_tls_certificate_file", "", "PEM certificate chain that enables TLS for clients.");
  public static final Setting<String> CLIENT_TLS_KEY_FILE =
      Setting.ofString(
          "client_tls_key_file",
          "",
          "PEM file with the PKCS #8 private key of client_tls_certificate_file.");
  public static final Setting<Boolean> CLIENT_TLS_REQUIRED =
      Setting.ofBoolean(
          "client_tls_required",
          true,
          "Whether clients without TLS are refused once client_tls_certificate_file is set.");

  public static final List<Setting<?>> ALL =
      List.of(
          ROOT_PASSWORD_FILE,
          CLIENT_TLS_CERTIFICATE_FILE,
          CLIENT_TLS_KEY_FILE,
          CLIENT_TLS_REQUIRED);

  private SecuritySettings() {}

  /** Refuses to serve clients beyond loopback without a root password and a cluster secret. */
  static void checkClientAddresses(Settings settings) {
    for (Setting<String> address :
        List.of(CoordinatorSettings.MYSQL_ADDRESS, CoordinatorSettings.HTTP_ADDRESS)) {
      for (Setting<String> secret : List.of(ROOT_PASSWORD_FILE, RpcSettings.CLUSTER_SECRET_FILE)) {
        if (settings.get(secret).isEmpty() && !isLoopback(settings.get(address))) {
          throw createError(
              ErrorCode.INVALID_SETTING,
              "%s is required because %s=%s is not a loopback address",
              secret.name(),
              address.name(),
              settings.get(address));
        }
      }
    }
  }

  private static boolean isLoopback(String address) {
    InetSocketAddress resolved =
        new InetSocketAddress(HostAndPort.fromString(address).getHost(), 0);
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }
}
