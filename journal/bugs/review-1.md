# REVIEW-1: a case-insensitive pattern never finished compiling

**Found by** an independent tester (a model) who reviewed the handling of input.

**Symptom.** `'abc' REGEXP '(?i)^[a-z\\x{00a1}-\\x{ffff}]+$'` occupied a thread for ever, on a coordinator or on each replica's node.

**Cause.** RE2/J 1.8 finds a character's other cases by following the JDK's mappings until they return. A search of all code points
showed that they never return for exactly U+1C80 to U+1C88. Only characters of the pattern are folded, not those of the text.

**Fix.** The engine is frozen, so `RegexpCaseFolding` rewrites each case-insensitive literal or class with such a character to a
case-sensitive class that lists the equivalents. `FunctionResolver` wraps every user's pattern in that step, which covers queries, load
headers and listings. A constant is rewritten once, and still runs on the nodes.

Refusing such patterns was rejected, because that range is the usual "any non-ASCII character".

**Cost.** A pattern that comes from a column is now evaluated on the coordinator. A class that has both such a character and a negated
class whose folding removes members, as in `(?i)[\P{Lu}\x{1c80}]`, cannot be listed by adding characters, and gets an error.

**Test.** `RegexpCaseFoldingTest`; `keepsGroupNumbers` timed out before the fix. Another of its tests fails if a new JDK or RE2/J
changes the set of characters.
