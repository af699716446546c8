package io.yardmaster.adoption.manifest;

import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.base.Enums;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.yardmaster.adoption.manifest.ManifestLine.GrantEntry;
import io.yardmaster.adoption.manifest.ManifestLine.RoleLine;
import io.yardmaster.adoption.manifest.ManifestLine.UserLine;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.statement.security.AccountDirectory;
import io.yardmaster.statement.security.CredentialCodec;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Converts users and roles from and to manifest lines. */
final class AccountCodec {

  private AccountCodec() {}

  static RoleLine encodeRole(Account role) {
    return new RoleLine(role.getName(), encodeGrants(role));
  }

  static UserLine encodeUser(Account user) {
    Map<String, byte[]> credentials =
        new TreeMap<>(Maps.transformValues(user.getCredentialsMap(), ByteString::toByteArray));
    return new UserLine(
        user.getName(),
        user.getHost(),
        "",
        credentials,
        user.getRoleNamesList(),
        encodeGrants(user));
  }

  static Account decodeRole(RoleLine line) {
    checkValid(
        !line.name().equals(AccountDirectory.ADMIN_ROLE), "Role '%s' is built in", line.name());
    return decodeAccount(line.name(), line.grants()).setRole(true).build();
  }

  static Account decodeUser(UserLine line) {
    Account.Builder user =
        decodeAccount(line.name(), line.grants())
            .setHost(line.host().isEmpty() ? AccountDirectory.ANY_HOST : line.host())
            .addAllRoleNames(line.roles());
    line.credentials()
        .forEach((scheme, verifier) -> user.putCredentials(scheme, ByteString.copyFrom(verifier)));
    if (!line.passwordHash().isEmpty()) {
      checkValid(
          CredentialCodec.NATIVE_HASH.matcher(line.passwordHash()).matches(),
          "Invalid password_hash of user '%s': expected * and 40 hexadecimal digits",
          line.name());
      user.putCredentials(
          CredentialCodec.IMPORTED_NATIVE_KEY,
          ByteString.fromHex(line.passwordHash().substring(1)));
    }
    return user.build();
  }

  private static List<GrantEntry> encodeGrants(Account account) {
    return account.getGrantsList().stream()
        .map(grant -> new GrantEntry(grant.getPrivilege(), grant.getDatabase(), grant.getTable()))
        .toList();
  }

  private static Account.Builder decodeAccount(String name, List<GrantEntry> grants) {
    Account.Builder account = Account.newBuilder().setName(TableName.checkNewName(name));
    for (GrantEntry grant : grants) {
      checkValid(
          Enums.getIfPresent(Privilege.class, grant.privilege()).isPresent(),
          "Unknown privilege '%s'",
          grant.privilege());
      checkValid(
          grant.database().isEmpty()
              ? grant.table().isEmpty()
              : !Privilege.valueOf(grant.privilege()).isGlobalOnly(),
          "Cannot grant %s on database='%s' and table='%s'",
          grant.privilege(),
          grant.database(),
          grant.table());
      account
          .addGrantsBuilder()
          .setPrivilege(grant.privilege())
          .setDatabase(grant.database())
          .setTable(grant.table());
    }
    return account;
  }
}
