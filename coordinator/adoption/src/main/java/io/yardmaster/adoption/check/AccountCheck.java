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
      // Without credentials, root has the password in root_password_file.
      if (user.getCredentialsCount() == 0 && !user.getName().equals(AccountDirectory.ROOT_USER)) {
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
}
