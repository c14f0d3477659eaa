# A restart has the standing of its build

**The problem.** `secret set` starts the serving build again as a new version. The catalog was told that this was a rollback with consent to any breaking change, and the rest of the managers took it for a deploy.
Testers, which are models, found lost writes, an emptied index, and a rollback that went back twice.

**The rule.** A restart is neither. In the catalog it gets a copy of the serving version's use of each table. Elsewhere, a question about the serving build goes to `Standing`, which is the deploy or rollback that brought it, and history never forgets that rollout.

| Option | Result |
| --- | --- |
| Keep the version's number, and restart its processes | A request could meet two values of a secret, and there would be no cut. |
| Copy the verdict and the flag for a rollback into the restart | Each later field would have to be copied too, and history would show rollbacks that nobody made. |
| **Look through restarts** | Chosen. Nothing new is logged. |

I first let the restart after a restore inherit the incident too, in which a fix starts without waiting for older versions. The rollout simulation refused that at seed 125, since nothing is known of the versions that a restore leaves behind.

## Indexes

The plan was that a restart keeps every epoch, since the binary is the same. But the methods of an indexed field may encrypt it with the very secret that is rotated. The entries would then be under the old bytes, and `List` would miss every record with no error.

| Option | Result |
| --- | --- |
| Keep the epoch | It turns an outage into a wrong answer for such a type. |
| Fill the index again, unasked | That was the bug. |
| Marshal a sample under the new secrets | It is a guess, since a sample may not use the key. |
| **Be told** | Chosen. `StableMethods` says that the bytes stay the same, and `--allow-breaking` accepts the filling. A program with neither already needs that flag at every deploy. |

An index of a table whose records are still converted keeps its epoch, since the conversion's code is the same.

## What a restart does not inherit

The judge compares a version with the one before it for some minutes after the verdict. A restart ends that comparison. A regression that was known by then keeps its notice until another deploy or a rollback.

## The earlier binary with the serving settings

A bad release whose secrets are not apart waits for an operator if it changes its binary, a text and another setting. The work on restarts tried to end that wait in two steps, and both were undone before any release.

| Attempt | Why it failed |
| --- | --- |
| Give the earlier binary the serving file, less the lines that it does not know | A dropped line can be the one that narrows its neighbours. A guest lost `readonly = true`, and could write. |
| Give it the whole serving file, if each binary knows all of the other's settings | Knowing a name is not agreeing on its meaning. A file that leaves out a setting and relies on a new default gets the earlier default. If that version was bad too, the next rollback joined the new texts to the earlier values, so a guest got the owner's mode. |

The wrong guess was that the judge makes such a version safe. It sees errors and delays, and a grant that is too wide causes neither. The operator can end the wait for good with `secrets = "apart"`, which tells the runtime what it would otherwise guess.

The step of v0.9.0 that kept replaced texts could do the same harm, when it undid a deploy of settings alone or one that added a setting. It has gone, and [such a deploy is refused instead](secrets-apart.md#refusing-the-deploy).
