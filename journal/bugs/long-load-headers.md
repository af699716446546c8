# Six loads with a long `where` header ended the coordinator

- **Found by** an independent tester (a model), after the limit on headers had risen from 32 KiB to 1 MiB.
- **Symptom.** Six concurrent loads with 960 KB of `x>k or ...` ended a coordinator with a heap of 768 MiB within 5 s. At 240 KB, each of these had no reply within 6 s despite `timeout:2`:
  60,000 assignments, a header row with 30,000 names, and an unclosed constant of escaped quotes.
- **Cause.** The old limit was the only bound on parse trees, bound expressions and the trie of JSON paths, which admission does not count. Assignments and header rows take
  quadratic time in the number of fields, and the search for `??` started again at each quote of an unclosed constant.
- **Fix.** At most 8,192 items in `columns`, 65,536 characters of expressions and 16,384 path steps, checked before any expression is parsed. That fits a path and an expression for each of 2,048 columns.
  Names in a header row are looked up in a map, and an unclosed constant is scanned once.
- **Limit.** Binding still has no reservation and ignores the timeout, as in release 0.3.0, now for up to twice as much text.
- **Test.** `LongHeaderTest` and `HeaderEncodingTest.scansUnclosedConstantOnce`.
