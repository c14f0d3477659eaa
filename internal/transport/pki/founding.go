package pki

import "crypto/hmac"

// FoundingProof shows that the holder of a certificate also holds the signing key. It is of no use with another certificate.
func (a *Authority) FoundingProof(founder Identity) []byte {
	return a.mac("founding by " + founder.Serial)
}

// MayFound reports whether proof is the founder's FoundingProof.
func (a *Authority) MayFound(founder Identity, proof []byte) bool {
	return hmac.Equal(proof, a.FoundingProof(founder))
}

// Issued reports whether a credential belongs to this authority.
func (a *Authority) Issued(c *Credential) bool { return a.root.Equal(c.root) }
