# A check of the last fixes to trusted types, rollbacks, tasks, the proxy and old disks

A model that wrote none of these changes checked them on real processes, on three cores of a busy host.

## What it found

- **A check that calls another module makes that module fit to sweep.** The vault's `Check` read the table, as the manual asks, and called a module with no key and no `Check`. The sweep ran there and spoilt 20 of 20 records, in both runs. The mark of a check travels with its calls. v0.9.0 fails too.
- **One more kind of bad release is left serving.** It removed a banner and added a country to a list, with secrets not apart. v0.9.0 rolls it back. The page on settings states the rule, but the known issue and the upgrade row speak only of adding a setting.
- **A task that skips a refused duplicate loses its retries.** It gave up at a passing error of another kind, where v0.9.0 retried it. The page on tasks says so, but the changelog has no upgrade row for it.
- **A deploy of settings alone ends the protection of a trusted type after a rollback.** An `Update` of another field then dropped the later build's addition from 10 of 10 records, with no warning. v0.9.0 does the same.
- **Three documents still described the revoking of operators after a restore,** which has been taken out: the changelog in two places, the README's known issue and step 5 of the page on recovery.

## What held

- Thirteen earlier cases pass: those for these fixes, and the two in which a restore locked operators out. The case in which a restore revives a revoked admin fails again, as intended.
- A trusted type kept a later build's field after a rollback and after `secret set`, also for builds of v0.9.0 on the new servers.
- A task that was refused an equal one gave up, whether it returned an error of its own or panicked.
- 2,500 connections sent 10,000 pipelined requests, some of them streams, and every answer was right.
- 1,500 clients sent `POST`s to an HAProxy at its limit, while it was reloaded with no plan and a gateway was killed. On 2.6.12 and on 3.6-dev2, about 15,000 were served, none ran twice, no refused one ran, and no client met a broken connection.
- A shard was added and removed while the giving shard's servers were killed in turn and started from renamed directories. All 2,153 confirmed writes could be read.

## The replaced tests

- `TestTheKeyIsPartOfWhatATaskSends` is as strict about keys. Its old form relied on the retry that programs have now lost.
- `TestOnlyTrustedMethodsDropBytes`, `TestABuildOfV08SharesNoMarshalledTypeUnasked` and `TestClientsCannotCrowdOutTheirOwnSecondPass` are stricter. The row "the same binary" asserts the new behaviour as strictly as it did the old.
- The two tests that were deleted went with their code, and the row "a flag is the fault" is back.
- The row "the key has another name" now tests a true renaming. Its old input, a key that is removed though the binary still knows it, is no longer a row of that test.

## What it did not try

It did not try a `Put` of a trusted value after a rollback, the return to a build of v0.8.0, the test of undeclared CBOR, or the memory of streams. Nor did it try a release of HAProxy from 2.6.13 to 3.5, a rehearsal at the same address, or store servers of v0.9.0 beside the new fence.
