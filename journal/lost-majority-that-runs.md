# An operator names a running majority as lost

**Problem.** `placewell recover` lets a group go on from one survivor, with empty replicas in the places of those that the operator names as lost. If those are in fact alive, and only cut off
from the operator and the survivor, they are still a majority. Two groups then commit, and each confirms writes that the other lacks.

**Decision.** This is an assumption in docs/guarantees.md, and gets no mechanism for the managers. A shard's clients have [a fence](old-disks-and-old-majorities.md#the-fence).

**Why no rule can end it.** Take a group of three, and two histories. In the first, two hosts burn. In the second, the same two are cut off at the same instant, with some nodes and clients, and go on serving.
The survivor, the empty replicas and the operator's command receive exactly the same messages in both, for as long as the cut lasts, which has no bound. Whatever they do in one, they do in the other.
In the first they must serve, or no lost majority could ever be recovered.

So the other side would have to stop by itself. But there is a third history, in which the survivor is the one that burns. The pair sees the same in the second and the third, and in the third
it must serve for any length of time, since that is the promise to survive a minority's loss. Both sides therefore serve in the second history.

| option | why not |
| --- | --- |
| The recovery waits | It works for [tokens](crash-marks.md#a-recovery-outlasts-the-tokens), since a lone witness cannot renew one. A majority renews whatever it needs by itself |
| A majority stops if it has not heard the third member for some time | The loss of a zone would then stop every group |
| A third party decides, such as the nodes or a shard | It is one more group, which can be on either side of the cut or be lost too. For the managers it would end every lease during an outage of the store |
| Clients refuse a shard whose generation is below the one in their orders | A model that tried to refute this entry proposed it, by reading. It would fence a shard's old majority for every node that has a lease, but not the managers', and not a shard that is cut off together with them. It matters only if one address leads to two hosts. [Built later](old-disks-and-old-majorities.md#the-fence) |
| Switch the lost hosts off | Only the operator can, and the manual says to |
| No `recover`, and only restores | A restore beside a running majority has the same two histories |

**What is checked all the same.** `recover` refuses while a named member answers with a state, and a ballot leaves out no member that is heard. It needs `--accept-data-loss`, whose text says that those replicas
must never return. Nodes, store servers and the command refuse managers whose log lacks a recovery that they know of. A recovered shard begins a generation, and the old one stops when the managers reach it.
A minority that is named wrongly does no harm, since it cannot commit, and its tokens have expired.
