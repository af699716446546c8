# CLIENTS-27: a CSV load into a single text column skipped empty strings

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Spark's empty strings were missing, and the load reported `Success`.
- **Cause.** Such a row is an empty line, and empty lines were skipped.
- **Fix.** If the only field is text, an empty line is rejected, like a row whose fields are all empty.
- **Cost.** A file for such a table can no longer have blank lines, unless `max_filter_ratio` allows them.
- **Test.** `InputFormatTest.rejectsEmptyLineOnlyIfItCouldBeTheTextOfASingleField`.
- **No fix is possible for the rest.** The bytes of an unquoted final CR are those of a CRLF line end, and an empty last row without a terminator has no bytes. Neither can be
  detected; senders of such values need `enclose` or JSON. `ClientKnownIssuesTest.storesUnquotedFinalCarriageReturn` is the expected failure.
