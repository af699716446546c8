# Production traffic on many machines

## Question

On one 32-core machine, all nodes share a disk of about 1 GB/s, and that [limits production traffic](production-bottlenecks.md#the-limit) to 125 to 160 MB/s. The next
limit cannot be seen there. With a disk for every eight nodes, what stops a third of the target (333 MB/s, 336 nodes, 6 coordinators): the hottest nodes, a
coordinator's single threads, the master, or the network? And how much of it does placement by heat remove?
