# Valid bodies that release 0.3.0 loaded were refused

Found by an independent tester (a model), who sent each to both releases. The first four came with the checks for [misread files](misread-files.md) and [missing keys](clients-45.md).

| Body | Cause | Fix |
|---|---|---|
| One row whose last value ends with LF, with `line_delimiter:\x02`. Two such rows loaded. | A delimiter counted only once it had occurred, but a sender that joins rows sends none in a batch of one. | A control character is credible at once, unless the row has one field. |
| A skipped header with LF in a quoted cell, with CRLF line ends | The line was examined without its quotes. | It is parsed with them before it is refused. |
| `Country,2023,2024` above two integer columns, skipped or as the header row | It fits the columns, and no header could override the check. | Text followed by consecutive integers counts as names. |
| Rows that all omit a NULL part of the key and have further keys, with `jsonpaths` | The check also applied with its own remedy. | With paths, only rows without the whole key are suspect. |
| Four strings of 900 KB for JSON columns | Each string counted twice towards the row limit, as read and as quoted. | The scanner limits one value; the extractor already limited their sum. |

**Cost.** With `skip_lines:1`, a first row such as `ie,1,2` is skipped again, as the header says. A misspelled path for one column of a composite key is not noticed.

**Test.** `InputFormatTest.readsRows` and `countsStringsOfJsonColumnsOnceTowardsRowLimit`, `IgnoredInputTest.skipsHeaderOfPivotTable`, `MissingKeyTest.acceptsRowsThatAllOmitPartOfTheKeyWithPaths`.
