package enrol_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/transport/pki"
)

// releasedRoot is from a node.json that the init command of v0.5.0 wrote.
const releasedRoot = `-----BEGIN CERTIFICATE-----
MIIBXzCCARGgAwIBAgIUBAIfXwWM+x6FWo07oqqRIx2hboQwBQYDK2VwMCsxFTAT
BgNVBAoTDGM3dXd3Z2FzM2drbDESMBAGA1UEAxMJUGxhY2V3ZWxsMCAXDTI3MDEw
NTExNTg0OFoYDzIwNTYxMjMwMTE1ODQ4WjArMRUwEwYDVQQKEwxjN3V3d2dhczNn
a2wxEjAQBgNVBAMTCVBsYWNld2VsbDAqMAUGAytlcAMhAMdVDYGTcRKSuT/8N264
ufrnln64YiIofpb9vA4O1qMyo0UwQzAOBgNVHQ8BAf8EBAMCAgQwEgYDVR0TAQH/
BAgwBgEB/wIBADAdBgNVHQ4EFgQUYgF4fb1Ad9BHuiQtY9ykxtVf2BwwBQYDK2Vw
A0EA+X98qnKTC8udXHsCIEDuCvX1FRgTvcfSQx2aDxG17oEC7rUgLm1QKoz6O/na
XY0PPvmX823pmpwWpFD04py4Dw==
-----END CERTIFICATE-----
`

func TestOnlyAnUpgradedClusterHasUnnamedAdmins(t *testing.T) {
	if enrol.HasUnnamedAdmins(must.Get(pki.NewAuthority()).Anonymous()) {
		t.Error("a new cluster has unnamed admins")
	}
	upgraded := must.Have(pki.Decode([]byte(releasedRoot)))(t)
	for _, name := range []string{"ann", enrol.FirstOperator} {
		if !enrol.HasUnnamedAdmins(upgraded) {
			t.Errorf("the files of v0.5.0 count as revoked before %q is", name)
		}
		upgraded.Revoke(upgraded.Revocations().Raised(pki.Named(pki.Admin, name)))
	}
	if enrol.HasUnnamedAdmins(upgraded) {
		t.Error("the files of v0.5.0 still count as valid")
	}
}
