# OPERATOR-11: a recovery emptied a moved partition

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A partition without loads in the backup came back empty, because its new node was down.
- **Cause.** At version 1 the check asked only whether the listed nodes were reached.
- **Fix.** It reports `TOO_FEW_REPLICAS` if the tablet's majority could be on any unreached nodes.
- **Cost.** A dropped or uncreated partition can get this risk too while nodes are down.
- **Test.** `AdoptionRiskTest`.
- **Remains.** A node that neither the manifest nor `--node` names is not considered.
  No fix was tried: without the journal, those two are the only sources of node addresses.
