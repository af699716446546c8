# WRITES-38: regressions of WRITES-35 and WRITES-37 (open)

Found by an independent tester (a model) of those fixes. The cause is in `FieldTyping`. A fix was written but not verified, and there is no test.

- In a load's header, a computed text of digits is ordered as a number against a quoted constant: `delete:date_format(day,'%Y%m%d')>='202406'` deletes January.
- `day=least(greatest(x,'2000-01-01'),'2030-01-01')` is refused, and deeply nested `NULLIF`s are slow or refused.
- `nullif(note,'false')` stores NULL for the text `0`.
- `greatest(created,updated)` is NULL for an empty `updated`; as a sequence column, this discards the newer row.
