package io.yardmaster.statement.security;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Grant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated user. Each check reads the grants from the given image, so GRANT, REVOKE and
 * DROP USER apply to open connections.
 *
 * @param host the client's IP address
 * @param accountId distinguishes the account from others that had or will have its name
 * @param requiredCredentials null unless the password was checked against accounts that may have
 *     been outdated. Then the identity is valid only while the account has these credentials.
 */
public record Identity(
    String user,
    String host,
    long accountId,
    @Nullable Map<String, ByteString> requiredCredentials) {
  /** In place of a database or table name: all of them. */
  public static final String ALL = "";

  public Identity(String user, String host, long accountId) {
    this(user, host, accountId, null);
  }

  /** Returns the identity of the account that has the name {@code user} in {@code image}. */
  public static Identity of(MetadataImage image, String user, String host) {
    return new Identity(
        user, host, AccountDirectory.of(image).findUser(user).map(Account::getId).orElse(0L));
  }

  Identity withRequiredCredentials(Map<String, ByteString> credentials) {
    return new Identity(user, host, accountId, credentials);
  }

  public boolean hasSameAccount(Identity other) {
    return user.equals(other.user) && accountId == other.accountId;
  }

  /** Throws {@code ACCESS_DENIED} if the account is dropped or lacks the required credentials. */
  public void checkAccountExists(MetadataImage image) {
    if (!hasAccount(image)) {
      throw createError(
          ErrorCode.ACCESS_DENIED,
          "Access denied for user %s: %s",
          this,
          requiredCredentials == null
              ? "the account was dropped after this connection logged in"
              : "this connection logged in without a master, and the account or its password has changed; log in again");
    }
  }

  public boolean hasPrivilege(
      MetadataImage image, Privilege privilege, String database, String table) {
    for (Grant grant : getGrants(image)) {
      if (privilege.isImpliedBy(grant)
          && coversName(grant.getDatabase(), database)
          && coversName(grant.getTable(), table)) {
        return true;
      }
    }
    return false;
  }

  public boolean hasGlobalPrivilege(MetadataImage image, Privilege privilege) {
    return hasPrivilege(image, privilege, ALL, ALL);
  }

  /**
   * Throws {@code ACCESS_DENIED}, whether or not the object exists, if the privilege is missing.
   */
  public void checkPrivilege(
      MetadataImage image, Privilege privilege, String database, String table) {
    if (!hasPrivilege(image, privilege, database, table)) {
      throw createDenial(privilege.name(), database, table);
    }
  }

  public void checkGlobalPrivilege(MetadataImage image, Privilege privilege) {
    checkPrivilege(image, privilege, ALL, ALL);
  }

  /** Returns whether the user has any privilege on the object or on a part of it. */
  public boolean canSee(MetadataImage image, String database, String table) {
    return getGrants(image).stream()
        .anyMatch(
            grant ->
                coversName(grant.getDatabase(), database)
                    && (table.equals(ALL) || coversName(grant.getTable(), table)));
  }

  public void checkCanSee(MetadataImage image, String database, String table) {
    if (!canSee(image, database, table)) {
      throw createDenial("a privilege", database, table);
    }
  }

  /** Throws {@code ACCESS_DENIED} unless the user may see nodes and coordinators. */
  public void checkCanSeeCluster(MetadataImage image) {
    if (!hasGlobalPrivilege(image, Privilege.NODE_PRIV)) {
      checkGlobalPrivilege(image, Privilege.ADMIN_PRIV);
    }
  }

  /** Returns a scope as GRANT spells it, such as {@code freight.*}. */
  public static String formatScope(String database, String table) {
    return (database.equals(ALL) ? "*" : database) + "." + (table.equals(ALL) ? "*" : table);
  }

  /** Like {@link #toString}, with the account's host pattern instead of the client's address. */
  public String formatAccount(MetadataImage image) {
    checkAccountExists(image);
    return formatName(AccountDirectory.of(image).getUser(user).getHost());
  }

  @Override
  public String toString() {
    return formatName(host);
  }

  private String formatName(String hostPart) {
    return "'" + user + "'@'" + hostPart + "'";
  }

  private List<Grant> getGrants(MetadataImage image) {
    return hasAccount(image) ? AccountDirectory.of(image).getEffectiveGrants(user) : List.of();
  }

  private boolean hasAccount(MetadataImage image) {
    return AccountDirectory.of(image)
        .findUser(user)
        .filter(account -> account.getId() == accountId)
        .filter(
            account ->
                requiredCredentials == null
                    || requiredCredentials.equals(account.getCredentialsMap()))
        .isPresent();
  }

  /** Returns whether {@code grantedName} is {@link #ALL} or equals {@code name}. */
  public static boolean coversName(String grantedName, String name) {
    return grantedName.equals(ALL) || grantedName.equals(name);
  }

  private YardmasterException createDenial(String requirement, String database, String table) {
    return createError(
        ErrorCode.ACCESS_DENIED,
        "Access denied for user %s: needs %s on %s",
        this,
        requirement,
        formatScope(database, table));
  }
}
