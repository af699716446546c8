# OPERATOR-35: a view with an empty alias was accepted at feature level 1

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After going back, release 0.1.0 could not open the view.
- **Cause.** The fix of [OPERATOR-23](operator-23.md) missed that token.
- **Fix.** Such a view needs level 2.
- **Cost.** None.
- **Test.** `ViewCompatibilityTest`.
