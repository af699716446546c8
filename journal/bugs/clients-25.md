# CLIENTS-25: the byte order mark of a concatenated file became part of a value

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The first value of each later file started with U+FEFF.
- **Cause.** `LineReader` dropped the mark only in line 1.
- **Fix.** It drops it at the start of every record. Inside quotes it is data.
- **Cost.** A first value that really starts with U+FEFF must be quoted.
- **Test.** `InputFormatTest.readsRows`.
