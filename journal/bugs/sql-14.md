# SQL-14: commented-out text took effect

**Found by** an independent tester (a model) of the planner and executor, and as CLIENTS-10 by one of the clients.

**Symptom.** A `SET_VAR` hint inside a comment was applied, and the line `--2,` in an IN list selected 2. A hint with parentheses, or in a
view, was ignored.

**Cause.** Hints were searched in the whole gap between two tokens, and the lexer needs white space after `--`.

**Fix.** Only a comment that starts with `/*+` is a hint, and its arguments are tokenized. CREATE VIEW refuses a hint that would change
rows. In a client's text, `--` starts a comment as in Doris, except directly after an operand (`1--1`). Before a digit in the middle of a
line it is refused, because a driver that substitutes a negative parameter writes the same. The comment's marker is rewritten to `#`, so the
lexer and stored views are unchanged.

**Cost.** A statement with such dashes is tokenized twice. A view that was stored with `--2` or with a hint keeps its old meaning until it
is created again.

**Test.** `binding.test`. `QueryPlannerTest.keepsTheMeaningOfStoredViews` passes with and without the fix.
