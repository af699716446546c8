package io.yardmaster.statement.security;

import io.yardmaster.common.Setting;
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
          "Whether MySQL clients without TLS are refused once client_tls_certificate_file is set.");

  public static final List<Setting<?>> ALL =
      List.of(
          ROOT_PASSWORD_FILE,
          CLIENT_TLS_CERTIFICATE_FILE,
          CLIENT_TLS_KEY_FILE,
          CLIENT_TLS_REQUIRED);

  private SecuritySettings() {}
}
