package meet

import (
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestPortionsAddUpAndSpareTheStrained(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		strains, scale := make([]float64, 1+random.IntN(40)), 5*random.Float64()
		for i := range strains {
			strains[i] = scale * random.ExpFloat64()
		}
		slices.Sort(strains)
		got, sum := portions(strains), 0.0
		for i, portion := range got {
			if sum += portion; !(portion > 0 && portion <= mostPortion) || i > 0 && portion > got[i-1] {
				t.Fatalf("the strains %v gave %v", strains, got)
			}
		}
		if math.Abs(sum-float64(len(got))) > 1e-6 {
			t.Fatalf("the portions of %d hosts add up to %v", len(got), sum)
		}
	}
}

func TestTheOthersSendWhatAStrainedHostGivesUp(t *testing.T) {
	l := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer Open(l, 5, t.TempDir(), 10).Close()
	ask := func(share int, strain float64) (float64, error) {
		g := &Guest{Share: share, base: "http://" + l.Addr().String() + prefix}
		defer g.client.CloseIdleConnections()
		return g.Portion(t.Context(), strain)
	}
	if calm := must.Have(ask(0, 0.9))(t); calm != 1 {
		t.Errorf("a calm host among calm ones sends %v", calm)
	}
	strained, calm := must.Have(ask(1, 4))(t), must.Have(ask(0, 0))(t)
	if strained > 0.1 || math.Abs(strained+4*calm-5) > 1e-9 {
		t.Errorf("the strained host sends %v, and each other %v", strained, calm)
	}
	if _, err := ask(0, math.NaN()); err == nil {
		t.Error("a strain that is no number was taken")
	}
}
