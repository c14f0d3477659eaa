package consensus

// IsRecoveryTerm reports whether a term is that of the ballot which began its RecoveryEpoch. Replicas that only hear of that term campaign in later ones.
func IsRecoveryTerm(term uint64) bool { return term > termsPerRecovery && term%termsPerRecovery <= 2 }
