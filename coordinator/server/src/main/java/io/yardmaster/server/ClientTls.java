package io.yardmaster.server;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.statement.security.SecuritySettings;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLException;

/** TLS for the MySQL and HTTP ports. */
public final class ClientTls {
  private ClientTls() {}

  /** Returns the server context, unless the settings name neither a certificate nor a key. */
  public static Optional<SslContext> createContext(Settings settings) {
    String certificateFile = settings.get(SecuritySettings.CLIENT_TLS_CERTIFICATE_FILE);
    String keyFile = settings.get(SecuritySettings.CLIENT_TLS_KEY_FILE);
    if (certificateFile.isEmpty() && keyFile.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          SslContextBuilder.forServer(Path.of(certificateFile).toFile(), Path.of(keyFile).toFile())
              .protocols("TLSv1.3", "TLSv1.2")
              .build());
    } catch (SSLException | IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Cannot load client_tls_certificate_file=%s with client_tls_key_file=%s: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }
}
