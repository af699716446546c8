# CONSOLE-4: three statements of the console that were untrue

- **Found by** an independent tester (a model).
- **A label's rows were "visible" after TRUNCATE or DROP.** The page showed the transaction's state alone. It now asks the same resolver as the reply to a retried label.
  Test: `ConsoleRefreshTest.saysThatRowsOfLabelWereRemoved`.
- **Loads with a wrong password were not counted.** They end before the route that counts failures. Test: `countsLoadsWithWrongPassword`.
- **A resumed master showed its old state as current, for one refresh.** The page trusted the local Raft state, which can name a leader before the image and the nodes' status have caught
  up. The overview now tries a read barrier for a second, and is `confirmed` only if that passed and the status was requested in the same epoch.
  **The race was not reproduced:** two tests on real processes passed before the fix, because the login's own barrier let the member catch up. One of them stays as
  `ConsoleTest.resumedMasterDoesNotShowItsOldStateAsCurrent`. `namesNoMasterThatIsUnconfirmed` tests the page's half.
