# CLIENTS-46: a dump renamed view columns without an alias

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** A view selected `SUM(grams) /* to kg */ / 1000`, and a second view named that column. The restore of their dump failed with error 1054.
- **Cause.** The name derives from the source text, which `ViewPrinter` changes: it omits comments, qualifies tables and replaces some tokens.
- **Fix.** A column whose text is printed differently gets its name as an alias.
- **Cost.** Printing such a view parses it once more.
- **Test.** `ViewColumnNameTest`. Two cases of `ViewPrinterTest` expected a renamed column, and now expect the alias.
