package goroutine

import (
	"bytes"
	"runtime"
	"strconv"
)

// A Trace is one goroutine's stack, as runtime.Stack prints it.
type Trace []byte

// A Serial is a goroutine's number in traces. Unlike an ID, it is never used again.
type Serial uint64

// Main is the serial of the goroutine that runs main.
const Main Serial = 1

// Serial returns that of the goroutine.
func (t Trace) Serial() Serial { return serialAfter(t, "goroutine ") }

// CurrentSerial returns that of the calling goroutine. It walks the stack, which takes some microseconds.
func CurrentSerial() Serial {
	head := make([]byte, 32)
	return Trace(head[:runtime.Stack(head, false)]).Serial()
}

// Parent returns the serial of the goroutine that started it, or 0.
func (t Trace) Parent() Serial { return serialAfter(t, " in goroutine ") }

func serialAfter(t Trace, label string) Serial {
	_, rest, _ := bytes.Cut(t, []byte(label))
	digits := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]
	serial, _ := strconv.ParseUint(string(digits), 10, 64)
	return Serial(serial)
}

// Origin returns the lines that name the goroutine's two outermost functions, and the function that started it.
func (t Trace) Origin() (functions []string) {
	for line := range bytes.Lines(t) {
		if !bytes.HasPrefix(line, []byte("\t")) {
			functions = append(functions, string(line))
		}
	}
	return functions[max(len(functions)-3, 0):]
}

// Traces returns the trace of each goroutine that has not exited. It stops the world meanwhile.
func Traces() map[Serial]Trace {
	// A buffer that is too small costs a whole stop, so the first is meant to be enough.
	const usualTrace = 2 << 10
	var dump []byte
	for size := usualTrace * (runtime.NumGoroutine() + 1); len(dump) == cap(dump); size *= 2 {
		dump = make([]byte, size)
		dump = dump[:runtime.Stack(dump, true)]
	}
	traces := map[Serial]Trace{}
	for trace := range bytes.SplitSeq(dump, []byte("\n\n")) {
		traces[Trace(trace).Serial()] = trace
	}
	return traces
}
