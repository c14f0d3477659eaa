# A maphash.Seed meant something else after a remote call

Found by a model testing situations from public bug reports. A Bloom filter found 100 of 100 entries in one process, and 0 in two.

The check of contracts did not list `hash/maphash`. It now refuses its types at start-up. It also sees through `type T maphash.Seed`, and the same
for the other refused packages. A program with such a contract must use another hash.

Test: the refused types in internal/agent/codec/codec_test.go.
