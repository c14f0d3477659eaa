package placewell_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

// cargo holds one kind of payload at a time.
type cargo struct {
	Key      string
	Bytes    []byte
	Strings  []string
	Map      map[string]int64
	Pointers []*point
}

var (
	carry      = placewell.Method[cargo, cargo]("carrier.Carry")
	carryKeyed = placewell.Method[cargo, cargo]("keyed.Carry")
)

var stock = cargoOf("strings", 64<<10)

func (*empty) carry(_ context.Context, c cargo) (cargo, error) {
	if c.Key == "stock" {
		return stock, nil
	}
	return c, nil
}

// cargoOf has about that many bytes, in parts of 32.
func cargoOf(kind string, size int) (c cargo) {
	if kind == "map" {
		c.Map = map[string]int64{}
	}
	for i := range size / 32 {
		switch kind {
		case "bytes":
			c.Bytes = fmt.Appendf(c.Bytes, "%32d", i)
		case "strings":
			c.Strings = append(c.Strings, fmt.Sprintf("%32d", i))
		case "map":
			c.Map[fmt.Sprintf("%24d", i)] = int64(i)
		case "pointers":
			c.Pointers = append(c.Pointers, &point{ID: int64(i)})
		}
	}
	return c
}

// bothWays times work in a request, with its callees in its process and in others.
func bothWays(b *testing.B, name string, work func(context.Context) error) {
	for where, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart} {
		b.Run(name+[]string{"/local", "/pipe"}[where], func(b *testing.B) {
			b.ReportAllocs()
			inRequest(b, layout, func(ctx context.Context) {
				for b.Loop() {
					if err := work(ctx); err != nil {
						b.Error(err)
					}
				}
			},
				placewell.Define("carrier", placewell.New[empty], placewell.Bind(carry, (*empty).carry)),
				placewell.Define("keyed", placewell.New[empty],
					placewell.BindKeyed(carryKeyed, (*empty).carry, func(c cargo) string { return c.Key })))
		})
	}
}

// BenchmarkPayload sends a payload and gets it back.
func BenchmarkPayload(b *testing.B) {
	for _, kind := range []string{"bytes", "strings", "map", "pointers"} {
		for _, size := range []int{0, 128, 2 << 10, 64 << 10, 10 << 20} {
			c := cargoOf(kind, size)
			bothWays(b, fmt.Sprint(kind, "/", size), func(ctx context.Context) error {
				_, err := carry.Call(ctx, c)
				return err
			})
		}
	}
}

// BenchmarkFetch gets a large result for a small argument.
func BenchmarkFetch(b *testing.B) {
	bothWays(b, "strings", func(ctx context.Context) error {
		_, err := carry.Call(ctx, cargo{Key: "stock"})
		return err
	})
}

func BenchmarkKeyed(b *testing.B) {
	var n int
	bothWays(b, "many", func(ctx context.Context) error {
		n++
		_, err := carryKeyed.Call(ctx, cargo{Key: strconv.Itoa(n % 100)})
		return err
	})
}

func BenchmarkFanOut(b *testing.B) {
	for _, width := range []int{10, 1000} {
		bothWays(b, strconv.Itoa(width), func(ctx context.Context) error {
			var wg sync.WaitGroup
			for range width {
				wg.Go(func() {
					if _, err := move.Call(ctx, point{ID: 1}); err != nil {
						b.Error(err)
					}
				})
			}
			wg.Wait()
			return nil
		})
		b.Run(fmt.Sprint(width, "/goroutines-alone"), func(b *testing.B) {
			for b.Loop() {
				var wg sync.WaitGroup
				for range width {
					wg.Go(func() {})
				}
				wg.Wait()
			}
		})
	}
}

// BenchmarkBody moves 16 MiB between a client and a handler, through the gateway.
func BenchmarkBody(b *testing.B) {
	body := make([]byte, 16<<20)
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		if n, _ := io.Copy(io.Discard, r.Body); n == 0 {
			_, _ = w.Write(body) // the client counts what arrives
		}
	}, placewell.Timeout(time.Minute)))
	p := placewelltest.Start(b, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front}})
	for name, sent := range map[string][]byte{"up": body, "down": nil} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				response, err := http.Post(p.URL, "", bytes.NewReader(sent))
				if err != nil {
					b.Fatal(err)
				}
				n, err := io.Copy(io.Discard, response.Body)
				if response.Body.Close(); err != nil || int(n)+len(sent) != len(body) {
					b.Fatal(n, err)
				}
			}
		})
	}
}
