# A manual that is read once

**Problem.** The manual had 63,500 words, and each fixed bug had added its outcome to a page. Earlier attempts to shorten it had squeezed the sentences, and a model that tried the product as a
new user could not follow several of them. The recovery page was a list of rules with no procedure, and the figures were spread over five pages as single runs with their commits.

| Option | Verdict |
| --- | --- |
| Squeeze the sentences again | That is what made them unreadable. |
| Keep every rule, in a guide and a reference page for each topic | The total would have grown, and an operator would have to read both pages. |
| Cut what an error message says anyway | Chosen. If the runtime refuses a mistake and names the cure, the manual gives the rule once and leaves out its exceptions. |
| Cut the thresholds of whatever the runtime does by itself | Chosen. A user needs to know that it happens and about how soon, and can set none of them. |

Promises, contracts, assumptions, limits and known bugs all stayed. The sections that lost the most are in [details](details), as they stood, and so is each measured run.

**Result.** 44,900 words, of which about 6,600 are the pages of new features. A word here is a token with a letter or digit, so the bars of tables do not count:

    cat README.md docs/*.md | tr -s ' \n' '\n' | grep -c '[[:alnum:]]'

**Checks.** The model that wrote the pages followed these on real processes, and the pages show that output: a transaction across modules with its retry, a conversion of an indexed table through all its deploys,
a rollback, a zone's drain, a restore of the store and of a table to an instant, the recovery of a shard and of the managers from one survivor, a shard with no disk left, and a cluster with no disk left.
That found four faults in what `status` and `audit` say. It did not follow the procedures for PostgreSQL, for old disks, for new addresses or for a rehearsal. No reader who was new to the project has tried the pages.
