# CLIENTS-3: headers that were not UTF-8 stored NULL or no row

**Found by:** an independent tester (a model) of the clients and connectors.

**Symptom:** Python and the Flink connector send ISO 8859-1. A non-ASCII name in `columns` became a placeholder, and a literal in
`where` matched nothing.

**Cause:** Invalid bytes were decoded to U+FFFD, and the connector sends `?` for what it cannot encode.

**Fix:** `HeaderEncoding` refuses U+FFFD in a header that the load reads, and a name in `columns` or `jsonpaths` that is a
column's name with such question marks. `/api/query` refuses a body that is not UTF-8.

**Cost:** A header cannot contain a literal U+FFFD.

**Test:** `HeaderEncodingTest` and `IgnoredInputTest.refusesColumnNameThatClientEncodedWithQuestionMarks`.

**Second fix:** A constant in `columns`, `where` or `delete` is refused if it has two question marks in a row, and so is such a key in `jsonpaths`. From a
Java client, which its `User-Agent` shows, so is the constant `'?'`. `\?` writes an intended one. Tests: `dropsNoRowForLiteralThatClientEncodedWithQuestionMarks`
and `refusesQuestionMarksThatMayReplaceCharacters`.

**Remaining:** One question mark among other characters, as in `'Krak?w'`, is accepted: regular expressions and URLs have them.
