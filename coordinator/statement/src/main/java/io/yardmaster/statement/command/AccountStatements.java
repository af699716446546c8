package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.Enums;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Grant;
import io.yardmaster.sql.grammar.SqlParser.AccountContext;
import io.yardmaster.sql.grammar.SqlParser.AccountStatementContext;
import io.yardmaster.sql.grammar.SqlParser.AlterUserContext;
import io.yardmaster.sql.grammar.SqlParser.ChangePrivilegesContext;
import io.yardmaster.sql.grammar.SqlParser.ChangeRolesContext;
import io.yardmaster.sql.grammar.SqlParser.CreateRoleContext;
import io.yardmaster.sql.grammar.SqlParser.CreateUserContext;
import io.yardmaster.sql.grammar.SqlParser.DropRoleContext;
import io.yardmaster.sql.grammar.SqlParser.DropUserContext;
import io.yardmaster.sql.grammar.SqlParser.NameOrStringContext;
import io.yardmaster.sql.grammar.SqlParser.SetPasswordContext;
import io.yardmaster.statement.security.AccountDirectory;
import io.yardmaster.statement.security.Authenticator;
import io.yardmaster.statement.security.CredentialCodec;
import io.yardmaster.statement.security.HostPatterns;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.security.SecuritySettings;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Errors;
import io.yardmaster.statement.support.TableName;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Users, roles and grants. Against privilege escalation, granting a privilege requires having it,
 * and dropping an account or changing its password requires all of its privileges.
 */
public final class AccountStatements {
  private static final Pattern ACCOUNT_NAME =
      Pattern.compile("[A-Za-z_][\\w.-]{0," + (Authenticator.MAX_USER_NAME_LENGTH - 1) + "}");
  private static final int MAX_ATTEMPTS = 100;

  private final StatementContext context;
  private final PasswordClauses passwords;
  private final AccountDirectory accounts;

  private AccountStatements(StatementContext context, CredentialCodec codec) {
    this.context = context;
    this.passwords = new PasswordClauses(codec);
    this.accounts = AccountDirectory.of(context.getImage());
  }

  /** A change replaces the whole account, so it is retried after a concurrent change. */
  public static void executeStatement(
      AccountStatementContext statement, StatementContext context, CredentialCodec codec) {
    for (int attempt = 1; ; attempt++) {
      try {
        new AccountStatements(context, codec).attemptStatement(statement);
        return;
      } catch (YardmasterException e) {
        if (e.getCode() != ErrorCode.CONFLICT || attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
      context.discardImage();
    }
  }

  private void attemptStatement(AccountStatementContext statement) {
    switch (statement) {
      case CreateUserContext create -> createUser(create);
      case CreateRoleContext create ->
          createAccount(
              Account.newBuilder()
                  .setRole(true)
                  .setName(Clauses.decodeNameOrString(create.nameOrString())),
              create.ifNotExists() != null);
      case AlterUserContext alter ->
          changePassword(alter.account(), () -> passwords.encodePassword(alter.passwordClause()));
      case SetPasswordContext set ->
          changePassword(set.account(), () -> passwords.encodePassword(set));
      case DropUserContext drop ->
          dropAccount(() -> getUser(drop.account()), drop.ifExists() != null);
      case DropRoleContext drop ->
          dropAccount(() -> getRole(drop.nameOrString()), drop.ifExists() != null);
      case ChangePrivilegesContext change -> changePrivileges(change);
      default -> changeRoles((ChangeRolesContext) statement);
    }
  }

  private void createUser(CreateUserContext statement) {
    context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
    AccountContext name = statement.account();
    String host =
        name.host == null ? AccountDirectory.ANY_HOST : Clauses.decodeNameOrString(name.host);
    checkValid(
        HostPatterns.isValid(host),
        "Invalid host '%s': expected localhost or an IP address, with the wildcards of LIKE",
        host);
    Account.Builder user =
        Account.newBuilder().setName(Clauses.decodeNameOrString(name.user)).setHost(host);
    user.setId(new SecureRandom().nextLong(1, Long.MAX_VALUE));
    if (statement.passwordClause() != null) {
      user.putAllCredentials(passwords.encodePassword(statement.passwordClause()));
    }
    if (statement.role != null) {
      user.addRoleNames(getGrantableRoleName(statement.role));
    }
    createAccount(user, statement.ifNotExists() != null);
  }

  private void createAccount(Account.Builder account, boolean ifNotExists) {
    context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
    String name = account.getName();
    checkValid(
        ACCOUNT_NAME.matcher(name).matches(),
        "Invalid name '%.100s': expected %s",
        name,
        ACCOUNT_NAME);
    Optional<Account> existing =
        account.getRole() ? accounts.findRole(name) : accounts.findUser(name);
    if (existing.isEmpty()) {
      Errors.ignoreErrorsIf(
          ifNotExists,
          () -> executeChange(Command.ChangeAccount.newBuilder().setAccount(account)),
          ErrorCode.OBJECT_EXISTS);
    } else if (!existing.get().getHost().equals(account.getHost())) {
      throw createUnsupportedError(
          "A second host for user '%s'@'%s'".formatted(name, existing.get().getHost()));
    } else if (!ifNotExists) {
      throw createError(
          ErrorCode.OBJECT_EXISTS,
          "%s '%s' already exists",
          account.getRole() ? "Role" : "User",
          name);
    }
  }

  private void dropAccount(Supplier<Account> accountSupplier, boolean ifExists) {
    context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
    Errors.ignoreErrorsIf(
        ifExists,
        () -> {
          Account account = checkNotBuiltIn(accountSupplier.get());
          listGrants(account).forEach(this::checkGrantable);
          executeChange(Command.ChangeAccount.newBuilder().setExpectedAccount(account));
        },
        ErrorCode.OBJECT_NOT_FOUND);
  }

  private void changePassword(
      @Nullable AccountContext name, Supplier<Map<String, ByteString>> encoder) {
    String ownName = context.getIdentity().user();
    if (name != null && !Clauses.decodeNameOrString(name.user).equals(ownName)) {
      context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
      accounts
          .getEffectiveGrants(Clauses.decodeNameOrString(name.user))
          .forEach(this::checkGrantable);
    }
    Account user = name == null ? accounts.getUser(ownName) : getUser(name);
    Map<String, ByteString> credentials = encoder.get();
    // For root, no stored password means that of the file.
    checkValid(
        !credentials.isEmpty()
            || !user.getName().equals(AccountDirectory.ROOT_USER)
            || context.getCluster().settings().get(SecuritySettings.ROOT_PASSWORD_FILE).isEmpty(),
        "root cannot have an empty password while %s is set",
        SecuritySettings.ROOT_PASSWORD_FILE.name());
    replaceAccount(user, user.toBuilder().clearCredentials().putAllCredentials(credentials));
    Uninterruptibles.sleepUninterruptibly(Authenticator.MAX_HTTP_STALENESS);
  }

  private void changePrivileges(ChangePrivilegesContext statement) {
    List<Grant> grants = new GrantDecoder(context).decodeGrants(statement);
    Grant first = grants.getFirst(); // All have the same scope.
    context.checkPrivilege(
        Privilege.GRANT_PRIV, new TableName(first.getDatabase(), first.getTable()));
    if (statement.revoke == null) {
      grants.forEach(this::checkGrantable);
    }
    Account account =
        checkNotBuiltIn(
            statement.role == null ? getUser(statement.account()) : getRole(statement.role));
    if (statement.revoke != null) {
      checkRevocable(account, first);
    }
    replaceAccount(
        account,
        account.toBuilder()
            .clearGrants()
            .addAllGrants(applyChange(account.getGrantsList(), grants, statement.revoke != null)));
  }

  private void changeRoles(ChangeRolesContext statement) {
    context.checkGlobalPrivilege(Privilege.GRANT_PRIV);
    List<String> roleNames =
        statement.nameOrString().stream().map(this::getGrantableRoleName).toList();
    Account user = checkNotBuiltIn(getUser(statement.account()));
    if (statement.revoke != null) {
      checkRevocable(user, Grant.getDefaultInstance());
    }
    replaceAccount(
        user,
        user.toBuilder()
            .clearRoleNames()
            .addAllRoleNames(
                applyChange(user.getRoleNamesList(), roleNames, statement.revoke != null)));
  }

  /**
   * A REVOKE that removes nothing fails, since the operator would believe that access has ended.
   */
  private static <T> Set<T> applyChange(List<T> current, List<T> changed, boolean revoke) {
    Set<T> result = new LinkedHashSet<>(current);
    if (!revoke) {
      result.addAll(changed);
    } else if (!result.removeAll(new HashSet<>(changed))) {
      throw new YardmasterException(
          ErrorCode.OBJECT_NOT_FOUND,
          "There is no such grant; REVOKE must name the scope and the grantee of the GRANT");
    }
    return result;
  }

  private void replaceAccount(Account current, Account.Builder replacement) {
    Command.ChangeAccount.Builder change =
        Command.ChangeAccount.newBuilder().setAccount(replacement);
    if (current.getRole() || accounts.accounts().users().containsKey(current.getName())) {
      change.setExpectedAccount(current); // Otherwise it is root, which was not stored yet.
    }
    executeChange(change);
  }

  private void executeChange(Command.ChangeAccount.Builder change) {
    context.executeCommand(Command.newBuilder().setChangeAccount(change));
  }

  private List<Grant> listGrants(Account account) {
    return account.getRole()
        ? account.getGrantsList()
        : accounts.getEffectiveGrants(account.getName());
  }

  /** Requires every privilege that {@code account} has within the scope of {@code revoked}. */
  private void checkRevocable(Account account, Grant revoked) {
    listGrants(account).stream()
        .flatMap(grant -> findIntersection(grant, revoked).stream())
        .forEach(this::checkGrantable);
  }

  /** Returns the part of {@code grant} that applies within the scope of {@code other}. */
  private static Optional<Grant> findIntersection(Grant grant, Grant other) {
    if (coversScope(other, grant)) {
      return Optional.of(grant);
    }
    return coversScope(grant, other) && !grant.getPrivilege().equals(Privilege.NODE_PRIV.name())
        ? Optional.of(other.toBuilder().setPrivilege(grant.getPrivilege()).build())
        : Optional.empty();
  }

  private static boolean coversScope(Grant outer, Grant inner) {
    return Identity.coversName(outer.getDatabase(), inner.getDatabase())
        && Identity.coversName(outer.getTable(), inner.getTable());
  }

  private void checkGrantable(Grant grant) {
    TableName scope = new TableName(grant.getDatabase(), grant.getTable());
    context.checkPrivilege(Privilege.GRANT_PRIV, scope);
    // An adopted account can have privileges of Doris that have no effect here.
    Enums.getIfPresent(Privilege.class, grant.getPrivilege())
        .toJavaUtil()
        .ifPresent(privilege -> context.checkPrivilege(privilege, scope));
  }

  private String getGrantableRoleName(NameOrStringContext name) {
    Account role = getRole(name);
    role.getGrantsList().forEach(this::checkGrantable);
    return role.getName();
  }

  private Account getRole(NameOrStringContext name) {
    String roleName = Clauses.decodeNameOrString(name);
    return accounts
        .findRole(roleName)
        .orElseThrow(() -> createError(ErrorCode.OBJECT_NOT_FOUND, "Unknown role '%s'", roleName));
  }

  private Account getUser(AccountContext name) {
    Account user = accounts.getUser(Clauses.decodeNameOrString(name.user));
    if (name.host != null && !Clauses.decodeNameOrString(name.host).equals(user.getHost())) {
      throw createError(
          ErrorCode.OBJECT_NOT_FOUND,
          "Unknown user %s; its host is '%s'",
          getSourceText(name),
          user.getHost());
    }
    return user;
  }

  private static Account checkNotBuiltIn(Account account) {
    checkValid(
        !account
            .getName()
            .equals(account.getRole() ? AccountDirectory.ADMIN_ROLE : AccountDirectory.ROOT_USER),
        "'%s' is built in and cannot be changed",
        account.getName());
    return account;
  }
}
