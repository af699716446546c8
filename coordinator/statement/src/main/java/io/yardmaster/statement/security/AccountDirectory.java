package io.yardmaster.statement.security;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.ImmutableList;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Grant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The stored users and roles of one image, together with the built-in ones. */
public record AccountDirectory(Accounts accounts) {
  public static final String ROOT_USER = "root";
  public static final String ADMIN_ROLE = Accounts.ADMIN_ROLE;
  public static final String ANY_HOST = "%";

  private static final Grant ADMIN_GRANT = createGlobalGrant(Privilege.ADMIN_PRIV);
  private static final ImmutableList<Grant> ROOT_GRANTS =
      ImmutableList.of(ADMIN_GRANT, createGlobalGrant(Privilege.NODE_PRIV));
  private static final Account INITIAL_ROOT =
      Account.newBuilder().setName(ROOT_USER).setHost(ANY_HOST).build();
  private static final Account ADMIN =
      Account.newBuilder().setName(ADMIN_ROLE).setRole(true).addGrants(ADMIN_GRANT).build();

  public static AccountDirectory of(MetadataImage image) {
    return new AccountDirectory(image.accounts());
  }

  public Optional<Account> findUser(String name) {
    return Optional.ofNullable(accounts.users().get(name))
        .or(() -> Optional.of(INITIAL_ROOT).filter(_ -> name.equals(ROOT_USER)));
  }

  public Account getUser(String name) {
    return findUser(name)
        .orElseThrow(() -> createError(ErrorCode.OBJECT_NOT_FOUND, "Unknown user '%s'", name));
  }

  public Optional<Account> findRole(String name) {
    return name.equals(ADMIN_ROLE)
        ? Optional.of(ADMIN)
        : Optional.ofNullable(accounts.roles().get(name));
  }

  public Collection<Account> listUsers() {
    return accounts.users().plus(ROOT_USER, findUser(ROOT_USER).orElseThrow()).values();
  }

  public Collection<Account> listRoles() {
    return accounts.roles().plus(ADMIN_ROLE, ADMIN).values();
  }

  /** Returns the user's own grants and those of its roles; none if the user was dropped. */
  public List<Grant> getEffectiveGrants(String userName) {
    if (userName.equals(ROOT_USER)) {
      return ROOT_GRANTS;
    }
    Account user = accounts.users().getOrDefault(userName, Account.getDefaultInstance());
    List<Grant> grants = new ArrayList<>(user.getGrantsList());
    for (String roleName : user.getRoleNamesList()) {
      findRole(roleName).ifPresent(role -> grants.addAll(role.getGrantsList()));
    }
    return Collections.unmodifiableList(grants);
  }

  private static Grant createGlobalGrant(Privilege privilege) {
    return Grant.newBuilder().setPrivilege(privilege.name()).build();
  }
}
