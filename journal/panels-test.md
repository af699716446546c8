# Testing the cached panels

An independent tester (a model) compared cached answers with scans, on one coordinator and three nodes.
