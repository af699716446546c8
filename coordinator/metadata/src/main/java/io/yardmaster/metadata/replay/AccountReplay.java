package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Command;
import java.util.List;

/** Changes users and roles by compare-and-set. */
record AccountReplay(MetadataDelta delta) {
  void changeAccount(Command.ChangeAccount command) {
    Account account = command.hasAccount() ? command.getAccount() : command.getExpectedAccount();
    String name = account.getName();
    Accounts accounts = delta.accounts;
    Account stored = (account.getRole() ? accounts.roles() : accounts.users()).get(name);
    if (command.hasExpectedAccount()) {
      require(
          command.getExpectedAccount().equals(stored),
          ErrorCode.CONFLICT,
          "Account '%s' was changed concurrently",
          name);
    } else {
      require(stored == null, ErrorCode.OBJECT_EXISTS, "Account '%s' already exists", name);
    }
    if (command.hasAccount()) {
      for (String roleName : account.getRoleNamesList()) {
        require(
            roleName.equals(Accounts.ADMIN_ROLE) || accounts.roles().containsKey(roleName),
            ErrorCode.OBJECT_NOT_FOUND,
            "Unknown role '%s'",
            roleName);
      }
      delta.accounts = accounts.withAccount(account);
    } else if (account.getRole()) {
      dropRole(name);
    } else {
      delta.accounts = new Accounts(accounts.users().minus(name), accounts.roles());
    }
  }

  private void dropRole(String roleName) {
    delta.accounts = new Accounts(delta.accounts.users(), delta.accounts.roles().minus(roleName));
    for (Account user : delta.accounts.users().values()) {
      List<String> roleNames =
          user.getRoleNamesList().stream().filter(name -> !name.equals(roleName)).toList();
      delta.accounts =
          delta.accounts.withAccount(
              user.toBuilder().clearRoleNames().addAllRoleNames(roleNames).build());
    }
  }
}
