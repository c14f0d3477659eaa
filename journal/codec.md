# The call codec

**Problem.** A booking makes 30 calls, and each copies or encodes two values. CBOR takes 3.6 µs to encode and 12 µs to
decode 2 KiB of the commonest payload (`BenchmarkCBOR`). There may be no generator, and a local call must mean exactly
what a remote one does.

**Design.** A type compiles to a flat list of leaves at offsets, with neighbouring numbers merged. Three small
interpreters walk the same list and charge the same budget, so they accept and refuse the same values. A copy is an
assignment followed by replacing, in place, only the leaves that are shared; a struct of numbers and strings has none.

## Speed

Best of 3 to 7 runs on a shared host, in ns. `BenchmarkGenerated` is code written for the one type, with no checks of
its input.

| `[]item` | 128 B: encode, decode, copy | 2 KiB: encode, decode, copy |
| --- | --- | --- |
| first interpreter: `append` and `copy` for each leaf | 47, 143, 121 | 416, 1132, 506 |
| 8- and 16-byte leaves moved inline (kept) | 26, 132, 120 | 247, 1026, 474 |
| written for the type | 11, 106, 48 | 160, 1408, 386 |

So "as fast as generated code" holds for a remote call of 2 KiB (1,273 against 1,568 ns for both ends), and only
because the strings share one allocation: 2 allocations against 65. It does not hold for small values. At 128 B a
remote call costs 40 ns more and a copy 70 ns more.

- **Wrong guess.** I took the copy's fixed cost to be `reflect.NewAt` looking up the pointer type, and built the
  `reflect.Value` from a cached interface word instead. It went from 121 to 140 ns: the trick made a slice header escape,
  which was a second allocation. Reverted.
- **`map[string]string`** is cloned by the runtime without rehashing: a 2 KiB copy went from 5.8 to 1.0 µs.
- **Pointers are the largest gap left**, at about 50 ns each to decode or copy. Allocating a slice's pointees together
  should close much of it. See the last section.

## Choices made by argument

- **Unexported fields travel.** Both ends are one build, so there is no reason to drop them, and dropping them silently is
  the classic bug. It also makes `big.Int` and decimals work with no special case. A type's own marshalling methods are
  only the fallback, for what holds an address (`netip.Addr`), and never when they may come from an embedded field.
- **Protobuf by structure.** Calling `proto.Marshal` would link protobuf into every binary. The oneof cases are found by
  reflection instead. The price is that a message with an extension set fails its call.
- **Strings are carved from 32 KiB chunks**, not from one allocation, so that keeping one key of a 10 MiB message does not
  keep the message.
- **Counts draw on one allowance.** Checking each count against the remaining input lets nested counts multiply: each of
  thousands of levels can claim all of it. Every element instead claims its least size from the input's length, once.
- **Cycles are found by depth**, not by a set of visited pointers, which every acyclic value would pay for.

Fuzzing (2.1 million inputs) found nothing. The first run reached only 8 new inputs in 30 s, because it spent its time
minimising large seeds; with `-fuzzminimizetime 1x` it reached 76 in 20 s.

## Large maps, and pointers

A local call with 10 MiB of map or of pointers had been reported as 330 ms. That was of a call or two, with the sampled first one. Over ten calls it was
35 to 41 ms and 65 to 68. Each figure below is three runs of ten calls, old and new alternately, with the payload going both ways.

| ms | before | after |
| --- | --- | --- |
| `map[string]int64`, remote | 318, 379, 319 | 149, 164, 152 |
| the same, local (unchanged code) | 39, 41, 35 | 38, 35, 28 |
| a slice of pointers, local | 68, 68, 65 | 40, 43, 36 |
| the same, remote | 57, 72, 65 | 67, 69, 55 |

- **Maps go in blocks of 64 entries.** We expected `reflect` to be the cost, but the profile had the reading of each key's bytes and the probe of each
  insertion: one miss of the cache after another. Short loops over a block let the misses overlap. Encoding 10 MiB went from 53 to 13 ms, and decoding from
  122 to 68. Encoding a small map costs two more allocations, and at 128 B and 2 KiB it was 12 to 16% slower, in one run.
- **Slices and pointers are allocated by the runtime's functions beneath `reflect`**, which looked a type up and checked it for each pointer.
- **A slice's pointees still get an allocation each.** Sharing one was not built: `runtime.SetFinalizer` on such a pointer ends the process, and one that is
  kept would keep all that its neighbours point to.
- **Copying decoded strings of 8 and 16 bytes inline** gave no gain that could be measured, and was taken out again.
