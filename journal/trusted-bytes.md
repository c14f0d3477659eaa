# A trusted value that a write leaves unchanged

**The problem.** A version that drains, or comes from a rollback, reads a trusted value and writes it in other bytes. The stored ones may hold a later build's zip code, or be under a key that is about to go.
v0.9.0 always kept them, and [lost records at a rotation](bugs/put-after-rollback-keeps-old-bytes.md). Always storing the new ones [lost the zip code](bugs/trusted-type-loses-field-in-rollout.md).

| Option | Result |
| --- | --- |
| Refuse every such write | It loses nothing, but a type with a nonce then has an outage after every rollback or restore. |
| Keep them in an `Update`, and replace them in a `Put` | `Get` and `Put` still drop the zip code, and an empty `Update` silently rotates nothing. |
| Go by the type's edition alone | Methods can change while the fields do not, and builds of v0.9.0 give no edition for a trusted type. |
| **Go by what the write is for, and refuse on any sign of more** | Chosen. |

**The rule.** An `Update` that changes something else keeps the stored bytes. A `Put`, or an `Update` that changes nothing, stores the new ones.
It is refused if the lengths differ, if a later build has another edition of the type, or if the type's `Understands` does not accept them. Bytes that differ only in order are kept, since protobuf moves unknown fields and no new key does that.

**Deploys after a rollback** [stay behind](bugs/settings-deploy-after-rollback-drops-trusted.md) while they have its binary. To keep other binaries behind [refused their writes for good](bugs/trusted-put-is-refused-for-good-after-rollback.md).

**The cost.** While a version is behind, such a `Put` is also refused where the difference is harmless, as for an earlier format, or for gob if another process gave the type a longer number. `Understands` ends that.

**What is left.** A later build's addition that changes neither the length nor the edition, such as a new bit, is dropped by such a `Put`. A rotation is the very same write. `TestAPutOfATrustedValueDropsWhatNothingShows` is an expected failure.
And an `Update` that changes another field rotates no key in such a version, which the manual says.
