# A test of shared index entries and of the changed write path

An independent tester (a model) read the code of [shared index entries](bugs/index-stalls-partitions.md) and of [the cheaper write path](write-cpu.md), and ran real processes on a shared machine.
It found no loss and no wrong answer, and [one leak](bugs/frame-allocation-leak.md).
