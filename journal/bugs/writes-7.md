# WRITES-7: a valid CSV file lost 800 rows as one filtered row

**Found by:** an independent tester (a model) of the write path.

**Symptom:** A quoted field with a line break was followed by an unquoted field with an inch mark. The record absorbed all lines
up to the next such mark, and `max_filter_ratio` dropped it.

**Cause:** `QuotedRecordParser.closesQuote` counted quotes by itself, including those that the parser takes as data.

**Fix:** It asks the parser. Also, a rejected multi-line record ends the load if two or more of its lines have enough separators
to be rows, because stray quotes may have joined them.

**Cost:** Continuation lines with a quote are parsed twice. An invalid record of that shape cannot be filtered.

**Test:** `InputFormatTest.readsRows` and `IgnoredInputTest.filtersMultilineRecordOnlyIfItsLinesCannotBeRows`.
