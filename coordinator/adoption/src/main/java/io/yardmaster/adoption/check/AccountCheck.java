package io.yardmaster.adoption.check;

import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.statement.security.AccountDirectory;
import io.yardmaster.statement.security.CredentialCodec;
import java.util.List;

/** Keeps an adoption from opening an account, or from exposing its password hash. */
record AccountCheck(CredentialCodec codec, List<Finding> findings) {
  /** Returns the accounts with their unsalted hashes encrypted. */
  Accounts checkAccounts(Accounts listed) {
    Accounts accounts = listed;
    for (Account user : listed.users().values()) {
      if (isInitialRoot(user)) {
        // Importing it would only remove the password that root has on the new cluster.
        accounts = new Accounts(accounts.users().minus(user.getName()), accounts.roles());
        continue;
      }
      if (user.getCredentialsCount() == 0) {
        findings.add(
            Kind.EMPTY_PASSWORD.createFinding("user '%s' would need no password", user.getName()));
      }
      accounts =
          accounts.withAccount(
              user.toBuilder()
                  .clearCredentials()
                  .putAllCredentials(codec.encryptImportedVerifier(user.getCredentialsMap()))
                  .build());
    }
    return accounts;
  }

  private static boolean isInitialRoot(Account user) {
    return user.getName().equals(AccountDirectory.ROOT_USER)
        && user.getCredentialsCount() == 0
        && user.getHost().equals(AccountDirectory.ANY_HOST);
  }
}
