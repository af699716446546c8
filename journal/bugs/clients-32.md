# CLIENTS-32: a delete event could not be stored in a JSON column

Found by an independent tester (a model) of the clients. With `jsonpaths:["$.k","$"]`, the fix of CLIENTS-23 rejected it.

**Cause.** A marker counted as unread although its object was copied into a field.

**Fix.** Such a marker is data.

**Cost.** None.

**Test.** `FieldMappingTest.storesRows`.
