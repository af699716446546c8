# REWRITE-2: a pre-commit could never commit, or stored NULL in a NOT NULL column

**Found by** an independent tester (a model) of [rewrites](../rewrites-test.md).

**Symptom.** Each began with an acknowledged pre-commit.

| Then | Result |
|---|---|
| `ADD COLUMN hub`, and a rewrite to `DISTRIBUTED BY HASH (hub)` | Each commit failed with an `ArrayIndexOutOfBoundsException`. Both clauses in one statement failed the job in the same way. |
| `ADD COLUMN hub INT`, and a rewrite to `NOT NULL` | The column returned NULL. An open load did the same. |
| A rewrite from `DATETIME` to `DATE`, and a widening to `VARCHAR(10)` | The commit timed out. |

**Cause.** `RowTranslator` supplied missing key columns, but no value columns. And it converts from the written type directly to the present one, while the job had checked the rows only against its own type.

**Fix.** The translator supplies the value columns that a write can no longer omit. One without a default is a value that does not fit, so it fails the job or the open load.
A widening is refused while a pre-commit has the column's type from before a rewrite. Converting in two steps was rejected, because a column's lineage lacks the precision and length of its earlier types.

**Test.** `RewritePrecommitTest`.
