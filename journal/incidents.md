# Failed loads and query profiles

Only its sender learned why a load failed. The Raft journal would replicate such records, but loads fail most when there is no
master, and a storm of failures would compete with commits. So each coordinator appends to two small local files off the request's
thread, and a listing asks all peers. The price is that a dead coordinator's records are missing until it returns.

The console keeps its credentials in the page's memory. A server-side session would not expose the password to the page after
sign-in, but needs state and revocation of its own.

10,000 failed loads in sequence took 11.9 s, against 0.7 s and, before the JVM was warm, 4.3 s for 1,000. The listing took 53 ms after
them and 43 ms after the next 1,000, because the files are bounded. These are single runs on an overloaded 8-core VM.
