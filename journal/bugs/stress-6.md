# STRESS-6, OTHER-2: the cost estimate refused ordinary expressions

**Found by** an independent tester (a model) of overload and resource limits.

**Symptom.** 24 columns of `hour(text)`, four nested `regexp_replace` calls, and `date_format(field, ...)` in a load were refused for
hundreds of megabytes. Release 0.1.0 ran them.

**Cause.** `RegexpSize` multiplied all counted repetitions, nested or not. So the pattern in each conversion from text to a time counted as
1.28 MB. `regexp_replace` was assumed to match at every byte.

**Fix.** `RegexpSize` parses the pattern. It multiplies only nested repetitions, and finds the shortest match, which bounds the growth in
`regexp_replace`.

**Cost.** None known. The excessive queries of `ExpressionLimitTest` are still refused.

**Test.** `RegexpSizeTest` compares both bounds with RE2/J on 30,000 random patterns. `ExpressionLimitTest.loadsRealisticExpression` and
`answersRealisticQuery` have the reported expressions.
