# REVIEW-7: a JSON column accepted a document that JSON functions read as NULL

- **Found by** an independent tester (a model) who reviewed the code.
- **Symptom.** A CSV load stored 101 nested arrays, for which `json_valid` was 0.
- **Cause.** `JsonText.isValid` had Jackson's limit of 1,000 levels, and the functions have 100.
- **Fix.** It has 100, for loads and statements. A serialized document that is too deep is rejected too, not stored as a string. The planner's parser
  has the engine's limit on the length of a key.
- **Cost.** None. Stored documents are unchanged.
- **Test.** `JsonTextTest`. The key length has no test.
