# The independent test of zones

An independent tester (a model) read the code of [zones](zones.md), and aimed at it in the simulator and on real processes.
It found [two ways in which a lost zone stopped repair](bugs/lost-zone-blocks-loads.md).
