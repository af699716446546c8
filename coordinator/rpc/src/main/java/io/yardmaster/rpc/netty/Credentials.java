package io.yardmaster.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Secrets;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.rpc.RpcSettings;
import java.io.File;
import java.security.MessageDigest;
import java.util.Optional;
import javax.net.ssl.SSLException;

/** The secrets and certificates with which connections are authenticated. Immutable. */
final class Credentials {
  private final String storageToken;
  private final HashFunction clusterMac;
  private final Optional<PeerTls> peerTls;

  /** The two ends of mutual TLS between coordinators. */
  record PeerTls(SslContext clientContext, SslContext serverContext) {}

  /** Reads the files that {@code settings} name. Only a loopback server may go without secrets. */
  Credentials(Settings settings, boolean loopbackOnly) {
    storageToken = readSecret(settings, RpcSettings.STORAGE_TOKEN_FILE, loopbackOnly);
    String clusterSecret = readSecret(settings, RpcSettings.CLUSTER_SECRET_FILE, loopbackOnly);
    clusterMac = Hashing.hmacSha256(("yardmaster peer " + clusterSecret).getBytes(UTF_8));
    peerTls = readPeerTls(settings);
  }

  String getStorageToken() {
    return storageToken;
  }

  boolean isStorageToken(String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), storageToken.getBytes(UTF_8));
  }

  /** Returns HMAC-SHA256 keyed with the cluster secret. */
  HashFunction getClusterMac() {
    return clusterMac;
  }

  Optional<PeerTls> getPeerTls() {
    return peerTls;
  }

  private static String readSecret(Settings settings, Setting<String> setting, boolean optional) {
    String secret = Secrets.readSecret(settings, setting);
    if (secret.isEmpty() && !optional) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          setting.name() + " is required because the RPC port does not listen on loopback only");
    }
    return secret;
  }

  private static Optional<PeerTls> readPeerTls(Settings settings) {
    String certificateFile = settings.get(RpcSettings.PEER_TLS_CERTIFICATE_FILE);
    String keyFile = settings.get(RpcSettings.PEER_TLS_KEY_FILE);
    String caFile = settings.get(RpcSettings.PEER_TLS_CA_FILE);
    if (certificateFile.isEmpty() && keyFile.isEmpty() && caFile.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new PeerTls(
              SslContextBuilder.forClient()
                  .keyManager(new File(certificateFile), new File(keyFile))
                  .trustManager(new File(caFile))
                  .endpointIdentificationAlgorithm("HTTPS")
                  .build(),
              SslContextBuilder.forServer(new File(certificateFile), new File(keyFile))
                  .trustManager(new File(caFile))
                  .clientAuth(ClientAuth.REQUIRE)
                  .build()));
    } catch (SSLException | IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Cannot load peer_tls_certificate_file=%s, peer_tls_key_file=%s, peer_tls_ca_file=%s: %s"
              .formatted(certificateFile, keyFile, caFile, e.getMessage()),
          e);
    }
  }
}
