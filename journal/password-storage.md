# Salted hashes with a login protocol that has no salt

Passwords should be stored as salted, slow hashes. But existing clients log in with `mysql_native_password`, which the
server can verify only from SHA-1(SHA-1(password)), and the journal is copied into backups and manifests.

| Option | Cost |
|---|---|
| Store the unsalted verifier, as Doris does | A leaked manifest can be attacked with precomputed tables, and shows who shares a password. |
| Store only a salted hash, and require `caching_sha2_password` | The first login must send the password itself. Without TLS, Connector/J refuses that by default, so "only the host name changes" would be false. |
| Store a salted hash, and the verifiers encrypted under the cluster secret | Whoever has both the data and the secret gets the fast hashes. |

The third is the default, and the second is available for each user. The salted hash is not redundant: it keeps accounts
usable when the cluster secret changes. Its input is the native verifier instead of the password, so a hash exported
from Doris can be salted without knowing the password.

HTTP authenticates every load. It compares against the decrypted verifier, which costs two SHA-1 calls; 100,000 PBKDF2
iterations for each load would not be affordable. PBKDF2 checks run on one thread with a bounded queue.

A coordinator authenticates nobody before its first read barrier. With an empty disk its image has no accounts, and root
would otherwise have its initial password again.
