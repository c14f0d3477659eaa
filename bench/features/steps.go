package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

// The modules. Steps run in local, which shares no machine with remote.
const local, remote, keyed = "local", "remote", "keyed"

// A step is one operation. Only run is timed, and right says if its answer was.
type step struct {
	run   func() error
	right func() bool
}

var (
	// steps holds what prepares each step.
	steps    = map[string]func(context.Context) (step, error){}
	names    []string
	bindings = map[string][]placewell.Option{}
	errWrong = errors.New("the answer is wrong")
)

func add(name string, prepare func(context.Context) (step, error)) {
	steps[name], names = prepare, append(names, name)
}

func echo[T any](_ *module, _ context.Context, value T) (T, error) { return value, nil } //nolint:revive // as Bind wants it

// echoer returns the Call of a new method of a module.
func echoer[T any](module, name string, key func(T) string) func(context.Context, T) (T, error) {
	contract := placewell.Method[T, T](module + "." + name)
	bindings[module] = append(bindings[module], placewell.BindKeyed(contract, echo, key))
	return contract.Call
}

// addEcho adds a step that must get its value back.
func addEcho[T any](name string, value func() T, call func(context.Context, T) (T, error)) {
	add(name, func(ctx context.Context) (step, error) {
		sent, got := value(), *new(T)
		return step{
			func() (err error) { got, err = call(ctx, sent); return err },
			func() bool { return reflect.DeepEqual(got, sent) },
		}, nil
	})
}

func addPayload[T any](kind string, value func(size int) T, clone func(T) T) {
	here, there := echoer[T](local, kind, nil), echoer[T](remote, kind, nil)
	fetch, stock, stocked := placewell.Method[int, T](remote+".fetch"+kind), *new(T), -1
	bindings[remote] = append(bindings[remote], placewell.Bind(fetch, func(_ *module, _ context.Context, size int) (T, error) {
		if size != stocked {
			stock, stocked = value(size), size
		}
		return stock, nil
	}))
	for _, size := range sizes {
		name, value := fmt.Sprint("payload/", kind, "/", size), func() T { return value(size) }
		addEcho(name+"/copies", value, func(_ context.Context, v T) (T, error) { return clone(clone(v)), nil })
		addEcho(name+"/local", value, here)
		addEcho(name+"/remote", value, there)
		addEcho(name+"/fetch", value, func(ctx context.Context, _ T) (T, error) { return fetch.Call(ctx, size) })
	}
}

// addFanOut adds steps that make many calls at once, each with a number of its own.
func addFanOut(name string, widths []int, call func(context.Context, int) (int, error)) {
	for _, width := range widths {
		add(fmt.Sprint(name, "/", width), func(ctx context.Context) (step, error) {
			return step{run: func() error {
				var g errgroup.Group
				for i := range width {
					g.Go(func() error {
						got, err := call(ctx, i)
						if err == nil && got != i {
							return errWrong
						}
						return err
					})
				}
				return g.Wait()
			}}, nil
		})
	}
}

func init() {
	addPayload("bytes", randomBytes, slices.Clone)
	addPayload("strings", sliceOf(24, word), slices.Clone)
	addPayload("map", mapOf(32, func(i int) int64 { return int64(i) }), maps.Clone)
	addPayload("pointers", sliceOf(36, lineOf), copySlice(copyLine))
	addPayload("structmap", mapOf(60, func(i int) line { return *lineOf(i) }), maps.Clone)
	addPayload("pointermap", mapOf(60, lineOf), copyLines)
	addPayload("orders", sliceOf(300, orderOf), copySlice(copyOrder))

	widths := []int{1, 30, 3000, 100_000}
	for _, where := range []string{"nocall", local, remote} {
		call := func(_ context.Context, i int) (int, error) { return i, nil }
		if where != "nocall" {
			call = echoer[int](where, "int", nil)
		}
		addFanOut("fan/"+where, widths, call)
		timed := func(ctx context.Context, i int) (int, error) {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			return call(ctx, i)
		}
		addFanOut("fan/timeout/"+where, widths, timed)
		addEcho("timeout/"+where, func() int { return 1 }, timed)
	}
	for _, where := range []string{local, remote} {
		byKey, fresh := echoer(keyed+where, "int", strconv.Itoa), 0
		addFanOut("fan/keyed/"+where, widths, byKey)
		addEcho("keyed/"+where, func() int { return 0 }, func(ctx context.Context, _ int) (int, error) {
			fresh++
			got, err := byKey(ctx, fresh)
			return got - fresh, err
		})
	}
	carry, megabyte := echoer[[]byte](remote, "carry", nil), sync.OnceValue(func() []byte { return randomBytes(1_000_000) })
	addFanOut("fan/megabytes", []int{1, 30, 500}, func(ctx context.Context, i int) (int, error) {
		got, err := carry(ctx, megabyte())
		if err == nil && !slices.Equal(got, megabyte()) {
			err = errWrong
		}
		return i, err
	})
	nap := placewell.Method[int, int](remote + ".Nap")
	bindings[remote] = append(bindings[remote], placewell.Bind(nap, func(_ *module, _ context.Context, i int) (int, error) {
		time.Sleep(200 * time.Millisecond)
		return i, nil
	}))
	addFanOut("fan/200ms", widths, nap.Call)
	addBehind(carry)
	addTable("bytes", randomBytes)
	addTable("orders", sliceOf(400, orderOf))
	addTable("map", mapOf(32, func(i int) int64 { return int64(i) }))
	addCounters()
}

// addBehind adds small calls to a module that large ones keep busy.
func addBehind(call func(context.Context, []byte) ([]byte, error)) {
	for _, callers := range []int{0, 1, 8} {
		add(fmt.Sprint("behind/", callers), func(ctx context.Context) (step, error) {
			large, small, got := randomBytes(10<<20), randomBytes(100), []byte(nil)
			var failed atomic.Bool
			for range callers {
				go func() {
					for ctx.Err() == nil {
						if back, err := call(ctx, large); ctx.Err() == nil && (err != nil || !slices.Equal(back, large)) {
							failed.Store(true)
						}
					}
				}()
			}
			time.Sleep(50 * time.Millisecond)
			return step{
				func() (err error) { got, err = call(ctx, small); return err },
				func() bool { return slices.Equal(got, small) && !failed.Load() },
			}, nil
		})
	}
}

type counted[T any] struct {
	N     int
	Value T
}

// addTable adds each operation on records of a few sizes. Every write changes the record, and is read back.
func addTable[T any](kind string, value func(size int) T) {
	table := state.NewTable[counted[T]](kind)
	for _, size := range []int{400, 30_000, 900_000} {
		for _, op := range []string{"get", "put", "update"} {
			name := fmt.Sprint("table/", kind, "/", size, "/", op)
			add(name, func(ctx context.Context) (step, error) {
				want, got := counted[T]{Value: value(size)}, counted[T]{}
				get := func() (err error) { got, _, err = table.Get(ctx, name); return err }
				return step{map[string]func() error{
					"get": get,
					"put": func() error { want.N++; return table.Put(ctx, name, want) },
					"update": func() error {
						want.N++
						_, err := table.Update(ctx, name, func(c *counted[T], _ bool) error { c.N++; return nil })
						return err
					},
				}[op], func() bool { return (op == "get" || get() == nil) && reflect.DeepEqual(got, want) }}, table.Put(ctx, name, want)
			})
		}
	}
}

func addCounters() {
	table, widths := state.NewTable[int]("counters"), []int{1, 30, 3000}
	addFanOut("table/put-get-delete", widths, func(ctx context.Context, i int) (int, error) {
		errPut := table.Put(ctx, word(i), i)
		got, _, err := table.Get(ctx, word(i))
		return got, errors.Join(errPut, err, table.Delete(ctx, word(i)))
	})
	for _, size := range []int{400, 30_000, 900_000} {
		add(fmt.Sprint("table/fsync/", size), func(context.Context) (step, error) {
			data := randomBytes(size)
			f, err := os.CreateTemp("", "features-")
			if err != nil {
				return step{}, err
			}
			return step{run: func() error { _, err := f.Write(data); return errors.Join(err, f.Sync()) }}, os.Remove(f.Name())
		})
	}
}
