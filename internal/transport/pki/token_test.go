package pki

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTokensDifferAndEarlierOnesStillAdmit(t *testing.T) {
	a, until := must.Get(NewAuthority()), time.Now().Add(time.Hour)
	if first, second := a.Token(Node, until), a.Token(Node, until); TokenSubject(first) == TokenSubject(second) {
		t.Error("revoking one token would revoke another")
	}
	must.Pass(t, a.CheckToken(a.signed(fmt.Sprintf("pw1.node.%d", until.Unix())), Node))
}
