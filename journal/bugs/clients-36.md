# CLIENTS-36: the Spark connector could not compress its loads

- **Found by** an independent tester (a model), as a lead, and shown with Spark 3.5 and connector 25.1.0.
- **Symptom.** A job failed with both `compress_type=gz` and `compress_type=gzip`.
- **Cause.** The connector compresses only for `gzip`, which the coordinator refused. With `gz` it sends plain text, which is still refused.
- **Fix.** `gzip` is a synonym of `gz`.
- **Cost.** None.
- **Test.** `InputFormatTest.readsCompressedBodyAndRejectsItTruncated`.
