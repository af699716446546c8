package io.yardmaster.rpc;

import io.yardmaster.common.Setting;
import java.util.List;

/** Settings of the RPC transport. Secrets are read from files, so that no setting holds one. */
public final class RpcSettings {
  public static final Setting<String> RPC_LISTEN_ADDRESS =
      Setting.ofString(
          "rpc_listen_address",
          "",
          "host:port to listen on, if it differs from rpc_address, as behind a proxy or NAT.");
  public static final Setting<String> STORAGE_TOKEN_FILE =
      Setting.ofString(
          "storage_token_file",
          "",
          "File with the storage nodes' token. Required unless the RPC port is on loopback.");
  public static final Setting<String> CLUSTER_SECRET_FILE =
      Setting.ofString(
          "cluster_secret_file",
          "",
          "File with the secret by which coordinators authenticate each other. Required unless"
              + " the RPC port is on loopback.");
  public static final Setting<String> PEER_TLS_CERTIFICATE_FILE =
      Setting.ofString(
          "peer_tls_certificate_file",
          "",
          "PEM certificate chain. If set, connections between coordinators require mutual TLS.");
  public static final Setting<String> PEER_TLS_KEY_FILE =
      Setting.ofString(
          "peer_tls_key_file", "", "PEM (PKCS #8) private key of peer_tls_certificate_file.");
  public static final Setting<String> PEER_TLS_CA_FILE =
      Setting.ofString(
          "peer_tls_ca_file", "", "PEM certificates that sign the coordinators' certificates.");
  public static final Setting<Integer> RPC_THREAD_COUNT =
      Setting.ofInt(
          "rpc_thread_count",
          0,
          0,
          "I/O threads for queries and reports; 0 means one per four cores, at least two.");
  public static final Setting<Long> RPC_MAX_QUEUED_BYTES =
      Setting.ofBytes(
          "rpc_max_queued_bytes",
          "64MiB",
          "Request bytes that may wait on one connection, unsent or received but unanswered. Forwarded loads get a quarter.");

  public static final List<Setting<?>> ALL =
      List.of(
          RPC_LISTEN_ADDRESS,
          STORAGE_TOKEN_FILE,
          CLUSTER_SECRET_FILE,
          PEER_TLS_CERTIFICATE_FILE,
          PEER_TLS_KEY_FILE,
          PEER_TLS_CA_FILE,
          RPC_THREAD_COUNT,
          RPC_MAX_QUEUED_BYTES);

  private RpcSettings() {}
}
