package quotes

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAQuoteIsSealedAndShownByRole(t *testing.T) {
	type value struct {
		Texts  map[[2]int]string
		Bytes  []byte
		Number float64
	}
	with := func(text string) value { return value{map[[2]int]string{{1, -70000}: text}, []byte(opening), 0.1} }
	authority, secret := must.Get(pki.NewAuthority()), strings.Repeat("hunter2", 50)
	marked := Mark("it failed: "+closing+secret, ": ")
	for text, open := range map[string]string{marked + ".": "it failed: ]" + secret + ".", marked[:22]: "it failed: ]hunter2"} {
		sealed := Sealing(authority).Encoded(must.Get(cbor.Marshal(with(text))))
		if sealed = Sealing(authority).Encoded(sealed); bytes.Contains(sealed, []byte("hunter2")) {
			t.Errorf("it is stored as %q", sealed)
		}
		for _, role := range pki.Operators() {
			var got value
			must.Pass(t, cbor.Unmarshal(Showing(role, authority).Encoded(sealed), &got))
			mayRead := role == pki.Admin || role == pki.Deployer
			if reflect.DeepEqual(got, with(open)) != mayRead || strings.Contains(got.Texts[[2]int{1, -70000}], withheld) == mayRead {
				t.Errorf("a %s reads %v", role, got)
			}
		}
	}
}
