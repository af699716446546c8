# CONSOLE-3: the console showed stale or misleading states

- **Found by** an independent tester (a model) of the console.
- **Symptom.** A looked-up label kept its state, a throttled login looked like a silent coordinator, a failover was dated at the reconnection, figures
  survived a sign-out, a dead coordinator's rates were 0, and a slow first reply signed the operator out.
- **Cause.** `console.js` rendered these once, or took every failure for a lost connection.
- **Fix.** The lookup repeats with each refresh, a refusal shows its reason, a failover is given as an interval, a sign-out clears the page, unknown
  rates are a dash, and only a refused password signs out.
- **Cost.** A shown label takes one request for each refresh.
- **Test.** The long `ConsoleRefreshTest` covers the label, the refusal and the sign-out. The others have no test.
