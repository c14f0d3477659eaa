# The audit counted fragments on an ordinary MTU

`TestDatagramsOnAnOrdinaryMTU` failed in a whole run of `.ci/faults`, with 489 datagrams that were too large for their path. No promise was broken.

The first guess was that sending a message's datagrams in one system call had lost the path's size. But the members' sockets forbid fragments.
Loopback passes such a write on as one large packet. By our reading, the test's repeater copied that packet and sent it from a raw socket, which does fragment.

The test now has loopback split each write, as a network card does. Its limits and faults are unchanged, and it then passed its one run with no fragment.
