package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.Account;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Users and roles by name. The built-in root user is stored only once it has been changed. */
public record Accounts(PSortedMap<String, Account> users, PSortedMap<String, Account> roles) {
  /** A built-in role, which is never stored. */
  public static final String ADMIN_ROLE = "admin";

  static final Accounts EMPTY = new Accounts(TreePMap.empty(), TreePMap.empty());

  public Accounts withAccount(Account account) {
    return account.getRole()
        ? new Accounts(users, roles.plus(account.getName(), account))
        : new Accounts(users.plus(account.getName(), account), roles);
  }
}
