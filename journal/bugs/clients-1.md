# CLIENTS-1: Oracle's mysqldump --all-databases wrote a dump without any table

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** It exited with 0. A dump with `--databases` did not restore into an existing database.
- **Cause.** The program postpones every database until `SHOW DATABASES` has returned `mysql`. Its dump sets the global variable
  `innodb_stats_auto_recalc`. `SHOW CREATE DATABASE IF NOT EXISTS` omitted its clause.
- **Fix.** That program, known by its connection attributes, is shown an empty database `mysql`, which any session can `USE`. Listing it to all
  clients was tried: `mariadb-dump` then fails for lack of `mysql.general_log`. The variable is accepted without effect, and the clause is printed.
- **Cost.** None.
- **Test.** `ClientProgramTest.dumpOfAllDatabasesRestoresIntoExistingOnes`, with both programs.
- **Second fix.** A proxy can drop those attributes, so the program is also known by a comment that it sends after its login:
  `listsMysqlDatabaseAfterPreambleOfMysqldump`. No real proxy was run.
