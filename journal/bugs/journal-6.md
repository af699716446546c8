# JOURNAL-6: a table lost its inherited labels when its predecessor replaced a third table

Found by an independent tester (a model) of the journal. A retry was advised to use another label, and `CLEAN LABEL` without FORCE
released a label whose rows were live.

**Cause.** A replacement overwrote the replacing table's original id, and only current ids were compared. It also erased the index
of a TRUNCATE.

**Fix.** The label index already keeps every version of that id. `LoadLocator` uses the one at the load's journal index, for
replies, listings and exports. At level 3 a swap exchanges both tables' lineages and events, and a release keeps the labels of a
table while any of its lineages has a table.

**Cost.** At level 3 each swap adds about 15 bytes to two values of the label index, which a duplicate label of those tables
reads. An export reads the transaction of each label whose table has changed its lineage.

**Test.** `LabelInheritanceTest`.

**What remains.** Below level 3, replay must release labels as before, so raise the level before `CLEAN LABEL`. Level 1 records no
replacements.
