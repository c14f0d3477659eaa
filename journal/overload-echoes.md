# Overload: ignored connections come back

This continues [overload-handshakes](overload-handshakes.md). **Nothing here changed the product, and `.ci/faults` still fails its overload check.**
One change shortened the recovery, but its runs did not show it to be better overall, so it is [a patch](patches/overload-echoes.patch).

The runs used a copy of the rig on eight cores, where the check has ten. The machines had four and the clients two, as there, and the managers and the store shared two.

## What the CPU allows

In a collapse the wire takes 93% of a core for 10,000 packets a second, so a packet costs 93 µs. We take the node's part of a refusal as 45 µs.
With a best rate of 890 requests/s for each machine, a burst of 3× is 2,670.

| State | Cost of a request that is not served | What follows |
| --- | --- | --- |
| Clients have idle connections | Two packets and the node: 231 µs | About 430 answers a second are possible, and the check wants 385 |
| The same, and one refusal in five draws a bare acknowledgement | 250 µs | The check's 385 are just out of reach. Our traces had one in three or more |
| Requests wait for connections, so that each dials | Three packets and the node: 324 µs | 13% of the core is left to clear the waiters. None is left from a best rate of 1,030 |

So **arithmetic does not rule the check out** at these rates, but it leaves a margin of a fifth of a packet for each refusal, with no dialling at all.
Clients that began with 600 open connections to each gateway still collapsed within 2 s, in both of two runs.

## What sustains the collapse

1. The clients' spare connections last about 30 ms, and the gateway begins to refuse after 100 to 200 ms. By then hundreds of requests wait in the clients.
2. The clients are short of CPU while they dial. One of their cores was full, and they took 30 to 170 ms to reuse a connection. Past 40 ms, each response costs an acknowledgement, which takes the last margin.
3. After a second the waiters time out and come again, and the ignored handshakes return. Only the clients' 20,000 descriptors then bound the dials, at about 5,000 SYNs a second for each machine.
4. A connection that is answered in a long queue mostly times out, and so only adds packets. With one handshake in five answered, and not one in ten, the fleet served nothing for 7 s after the burst.

**What fails the recovery is often something else.** Service is mostly back a second after the burst. But the clients' kernel repeats an ignored SYN after 1, 2, 3, 4, 5, 7, 11 and 19 s,
and the late repeats come in clumps of hundreds. The gate takes each clump for a new storm, and refuses requests that it could serve. The last comes 9 s after a burst of 10 s, so even 2× can read "over 10 s".

## Tried at 3×

These are single runs, as if the best rate were 3,400 to 3,550, with [switches](patches/overload-echo-switches.patch) on 3ec4e7fd. No run of a whole burst had over 21% of the goodput.

| Rule | Recovery |
| --- | --- |
| Unchanged | Over 10 s |
| Refuse at 20 or 40 open requests over the usual, and while acknowledgements are 8 or 12 ms late, answering 1 to 100% of the handshakes | Collapsed within 2 s in short runs, and refused at 70% load |
| Answer one handshake in 50 | Over 10 s |
| Late handshakes throttle the port, and refuse only with a surge in open requests | Over 10 s. A clump arrives before the port can react, and the pause makes a surge of its own |
| Begin no hurry while new connections outnumber requests | 4 and 6 s |
| That, and a hurry ends after 100 requests without a refusal | 4 to 5 s. Accepting all that came back took so much CPU that clients left |
| Those, a port that throttles while connections outnumber requests, and a share that falls with lateness | 1, 1 and 1 s. As if the best rate were 3,950 to 4,100, it was 5, 5 and 8 s |

By itself, the falling share held the slowest refusal of the burst's fifth to tenth seconds at about 0.3 s, against 1 s, in one pair.

## The last row against 3ec4e7fd

The patch is a tidied form of that row. It applies only for 30 s after the port has ignored connections, and ends a hurry when demand falls. The runs took turns, in this order, with the check's own triggers.
Those marked * shared their cores with a run of all the tests, for all or part of the time. Stalls drew no refusal in any.

| Code | Best rate | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- |
| Old | 3,986 | 73%, 1 s | 88%, 3 s | 9%, over 10 s |
| New\* | 3,978 | 72%, 1 s | **6%, 7 s** | 9%, 8 s |
| Old\* | 1,670 | 91%, 6 s | 142%, 3 s | 228%, 2 s |
| New\* | 2,865 | 91%, 1 s | 117%, 3 s | 20%, 1 s |
| Old\* | 2,240 | 107%, 4 s | 69%, over 10 s, a lease lost | 16%, over 10 s |
| New | 3,716 | 70%, 1 s | 119%, 3 s | 9%, 4 s |

An earlier form of the patch, on quiet cores at 3,700, gave 66, 111 and 12%, and recovered in 1 s from each.

The best rates differ too much to rank the two. The patch met the 3 s in one run of three, and it can delay the first refusal of a second storm, which may be why 2× collapsed once.
It also adds three rules where fewer are wanted, and was not run over TLS or behind a proxy. Three pairs on a quiet host would settle it.

**Half the CPU misses its 80% too** in every run with a best rate of 3,700 or more, with either code.

Our wrong guesses were that a finer signal would keep clients from dialling, and that the ignored connections could simply be accepted once the burst was over.
