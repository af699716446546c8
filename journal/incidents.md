# Failed loads and query profiles

Only its sender learned why a load failed. The Raft journal would replicate such records, but loads fail most when there is no
master, and a storm of failures would compete with commits. So each coordinator appends to two small local files off the request's
thread, and a listing asks all peers. The price is that a dead coordinator's records are missing until it returns.

The console keeps its credentials in `sessionStorage`. A server-side session would not expose the password to the page after
sign-in, but needs state and revocation of its own.
