# CLIENTS-10: a `SET_VAR` hint inside a comment took effect

**Found by** an independent tester (a model) of the clients. It is the same bug as [SQL-14](sql-14.md).
