package records

// Restored is set by the first command after a restore. The first leader acts on
// it and deletes it, in one step.
const Restored = Key[*Restore]("restored")

// Heir is set by the same command. It is the operator's word that the backup's cluster has ended, wherever that ran.
const Heir = Key[bool]("heir")

// Restorer is set by that command too, to the serial number of the operator's certificate. It is deleted once the managers have learnt the later revocations.
const Restorer = Key[string]("restorer")

// FoundingProof is set in the command with which an operator founds or restores the managers. It is checked, and never logged.
const FoundingProof = Key[[]byte]("founding proof")

// Restore describes a restore from a backup.
type Restore struct {
	// ForgetStores drops the shard map, because the shards were lost too.
	ForgetStores bool
	// Above is a version that is known to have been used, if the log may not know it.
	Above uint64
}
