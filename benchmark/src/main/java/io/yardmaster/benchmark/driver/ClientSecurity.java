package io.yardmaster.benchmark.driver;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import javax.net.ssl.SSLException;

/**
 * How the traffic's clients connect.
 *
 * @param trustedCertificateFile if present, loads use HTTPS. Connector/J uses TLS where offered.
 * @param restrictedUser whether they use a new account with a password and a grant for each table
 */
public record ClientSecurity(Optional<Path> trustedCertificateFile, boolean restrictedUser) {
  static final ClientSecurity NONE = new ClientSecurity(Optional.empty(), false);

  Optional<SslContext> createTlsContext() {
    return trustedCertificateFile.map(
        file -> {
          try {
            return SslContextBuilder.forClient().trustManager(file.toFile()).build();
          } catch (SSLException | IllegalArgumentException e) {
            throw new ClusterException("Cannot read the certificate in " + file, e);
          }
        });
  }

  /** Creates the restricted account, which has the name of {@code database}, if there is one. */
  List<CoordinatorClient> createClients(List<CoordinatorClient> administrators, String database) {
    if (!restrictedUser) {
      return administrators;
    }
    String password = UUID.randomUUID().toString();
    administrators
        .getFirst()
        .executeSql("CREATE USER %s IDENTIFIED BY '%s'".formatted(database, password));
    return administrators.stream()
        .map(
            client ->
                new CoordinatorClient(
                    client.mysqlAddress(), client.httpAddress(), database, password))
        .toList();
  }

  void grantPrivileges(CoordinatorClient administrator, String database, String table) {
    if (restrictedUser) {
      administrator.executeSql(
          "GRANT SELECT_PRIV, LOAD_PRIV ON %1$s.%2$s TO %1$s".formatted(database, table));
    }
  }
}
