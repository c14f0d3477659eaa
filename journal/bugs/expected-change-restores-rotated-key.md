# An expected change brought back a rotated key

Found by a model, by reading. A deploy rotated a key, named the route that would now answer 401 with `--expect-change`, and had a bad binary. Its
rollback kept the key and was judged without that exemption. So it was bad too, and the old key returned. The rollback now inherits the exemptions.

Test: `TestAChangeThatWasExpectedDoesNotCountAgainstTheKeptSettings`.
