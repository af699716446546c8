# Reading loads: threads, parsers and ambiguous files

**Problem.** A body may be one row, two gigabytes, or idle for a checkpoint interval. It may be
compressed, in Doris's CSV dialect, or saved from a spreadsheet. Doris misreads several such files
without a word.

## Threads

Netty only moves bytes. Each request gets a virtual thread that reads the body as an `InputStream`
over a 64 KiB buffer with back-pressure. The alternative, parsing on Netty's threads, needs push
parsers: Jackson has one, but the CSV, bzip2 and LZ4 libraries do not. It was not built. Virtual
threads are not preempted, so a large load parks after each batch.

## CSV library

| Option | Missing for the contract |
|---|---|
| Commons CSV | Custom line delimiters; its escape turns `C:\new` into a line break |
| Jackson CSV | Custom line delimiters, separators of several characters |
| univocity | Line delimiters of over two characters; no longer released |
| FastCSV | Custom line delimiters, an escape character |

So lines are split first, on bytes, which JSON by line needs anyway and which confines an error to
its row. At first FastCSV parsed the records with quotes, with escapes masked. [load-parsing.md](load-parsing.md)
tells why the project now has tokenizers of its own.

## Ambiguity

The rule: load what has one reading, and reject what has two, naming the header that decides.

- *Quotes without `enclose`.* RFC 4180 by default would strip quotes that Flink sends as data;
  Doris's default stores a spreadsheet's quotes. Both are silent, so the row is rejected.
- *Misspelled JSON keys.* Rejecting every unknown key breaks senders with fields of their own, and
  rejecting every missing one breaks those that omit NULL. A row is rejected only if an unknown key
  resembles a missing column: a prefix, or two edits. A wholly different name still loads NULL.
- *`weight=grams/1000` on the text `heavy`.* SQL makes it NULL. The casts in an expression are
  checked, except under `if`, `case` or `coalesce`, where the sender handles bad values.

125 generated variants of a CSV and a JSON sample (line ends, encodings, titles, date and number
spellings) were loaded into a running cluster. One gave another result without a message and without
a change of content: a space after each comma stays in text values, as RFC 4180 and Doris have it.
The run showed one wrong hint: a quoted field with a line break was reported as a short row on the
*next* line, and with `max_filter_ratio` its first half would have been loaded. A field with an
unclosed quote is now rejected itself.

## A read barrier before each load

Without one, a load that follows `ALTER TABLE ... ADD COLUMN` on another coordinator can drop the new
JSON key, and one that follows a table swap can go to the old table. Both are silent, and replay
cannot see them. The barrier is shared by concurrent loads and needs no fsync.
