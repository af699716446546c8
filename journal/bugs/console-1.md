# CONSOLE-1: selected text froze a table or the alerts

- **Found by** an independent tester (a model) of the console.
- **Symptom.** A killed master stayed listed, and new alerts never appeared.
- **Cause.** `console.js` skipped an element that contained the selection.
- **Fix.** Cells and alerts are updated in place, and only if their text has changed.
- **Cost.** A selection ends when its own text changes.
- **Test.** The long `ConsoleRefreshTest.refreshesTableWithSelectedText` and `ConsoleTest`, in Chromium.
