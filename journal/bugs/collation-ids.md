# SHOW COLLATION lacked the ids that result columns have

- **Found by** a review of public reports about StarRocks (issue 1013).
- **Symptom.** It listed only 46, while `SELECT 1, 'a'` sends 63 and 45. Connector/NET, which Power BI uses, looks each id up there. That driver was not run.
- **Fix.** The listing and the protocol take their ids from one enum, `Collation`.
- **Test.** `tools.test`.
