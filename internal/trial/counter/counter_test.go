package counter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// honest returns a linearizable history, in which about width operations overlap.
func honest(random *rand.Rand, n, width int, unseen float64) []Op {
	var ops []Op
	var count int64
	for i := range n {
		at := time.Duration(10 * i)
		op := Op{Kind: Kind(random.IntN(2)), Start: at - time.Duration(random.IntN(5*width)), End: at + time.Duration(random.IntN(5*width))}
		if random.Float64() < unseen {
			op.Kind = Maybe
		}
		if op.Kind == Add || op.Kind == Maybe && random.IntN(2) == 0 {
			count++
		}
		if op.Kind != Maybe {
			op.Count = count
		}
		ops = append(ops, op)
	}
	return ops
}

// search decides the same question with a general checker.
func search(ops []Op, limit time.Duration) porcupine.CheckResult {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{int64(0)} },
		Step: func(state, input, _ any) []any {
			switch count, op := state.(int64), input.(Op); {
			case op.Kind == Maybe:
				return []any{count, count + 1}
			case op.Kind == Add && op.Count == count+1, op.Kind == Read && op.Count == count:
				return []any{op.Count}
			}
			return nil
		},
	}
	var history []porcupine.Operation
	for _, op := range ops {
		history = append(history, porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(op.End)})
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), history, limit)
}

func TestAgreesWithAGeneralChecker(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		ops := honest(random, 2+random.IntN(9), 1+random.IntN(6), 0.3)
		for range random.IntN(3) {
			switch op := &ops[random.IntN(len(ops))]; random.IntN(2) {
			case 0:
				op.Count += random.Int64N(5) - 2
			case 1:
				shift := time.Duration(random.IntN(80) - 40)
				op.Start, op.End = op.Start+shift, op.End+shift
			}
		}
		want, err := search(ops, 0) == porcupine.Ok, Check(ops)
		if verdicts[want]++; want != (err == nil) {
			t.Fatalf("seed %d: linearizable is %v, but Check says %v of %v", seed, want, err, ops)
		}
	}
	if verdicts[true] < 2000 || verdicts[false] < 2000 {
		t.Errorf("too few of one verdict: %v", verdicts)
	}
}

func BenchmarkHotKey(b *testing.B) {
	for _, n := range []int{200, 2000, 2_000_000} {
		ops := honest(rand.New(rand.NewPCG(1, 0)), n, 50, 0.01)
		b.Run(fmt.Sprint("sort/", n), func(b *testing.B) {
			for b.Loop() {
				if err := Check(slices.Clone(ops)); err != nil {
					b.Fatal(err)
				}
			}
		})
		if n <= 2000 {
			b.Run(fmt.Sprint("search/", n), func(b *testing.B) {
				for b.Loop() {
					if search(ops, 10*time.Second) == porcupine.Unknown {
						b.Log("gave up after 10 s")
					}
				}
			})
		}
	}
}
