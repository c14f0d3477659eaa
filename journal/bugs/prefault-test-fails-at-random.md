# prefault-test-fails-at-random

**Found by** a model running CI: `TestOnlyALargeHeapGetsHugePages` failed with "only 20634 of the next 32768 pages were prefaulted". It failed 11 of 800 runs here.

**Cause.** The test was wrong. It made one object of 128 MiB, which needs a free range with nothing in it. The failures cluster at two offsets, about 47 and 112 MiB,
as they would if a small span of the Go runtime's own lay among the prefaulted pages, so that the object began after it.

**Fix.** The test grows the heap by the same 128 MiB in pieces of 1 MiB, and keeps its limit of three quarters. It passed 1,200 runs of 1,200. With `Prefault`
changed to touch the wrong end of the range, it failed 4 of 4. The product did not change.
