# A new leader destroyed a long quote

Found by a model testing [the sealing of a program's words](viewer-reads-last-log-line.md), and never released. After a change of leader and another deploy,
a cause of 1,800 bytes could not be unsealed. The leader had kept it sealed in memory, and clipped it as a text of over 2,000 bytes. It now unseals the
rollouts as it loads them. There is no cost.

Test: `TestALongQuoteOutlivesItsLeader`.
