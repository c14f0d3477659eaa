# A bad text setting takes a rotated key back with it

This bug is open. It is what remains of [an earlier one](automatic-rollback-revives-rotated-key.md).

- **Found by:** the model that fixed that one.
- **How it shows:** A deploy rotates a key, and its settings fail with the earlier binary even once their flags and numbers have gone back. The runtime then puts back every text, and the key with them. The notice `settings_put_back` names them.
- **Two histories that it cannot tell apart:** In both, a deploy changes `api.key` and most requests then get 403. In one the new key has a typing mistake, and the promise to roll back a bad release wants the old key. In the other the old key had leaked, and the requests are the thief's.
- **Not taken:** Never putting a text back would leave a wrong address or password serving until an operator came. Trying the texts one by one would revive the key for the length of a watch. A mark on secret settings would tell the runtime, but is a new feature, and protects only those who use it.
- **Meanwhile:** A deploy with `--judge-for 0` is never rolled back by the runtime.
- **Test:** `TestAKeyStaysRotatedWhenAnotherTextIsTheFault`, as an expected failure.
