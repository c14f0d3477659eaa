package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"sync"
)

// Writer writes one JSON line for each attempt. Many goroutines may use it.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer
	err  error
}

// Line is one line of a history file.
type Line struct {
	ID       string          `json:"id"`
	Route    string          `json:"route"`
	Key      int64           `json:"key"`
	Gateway  string          `json:"gateway"`
	Due      int64           `json:"due_ns"`
	Sent     int64           `json:"sent_ns"`
	Ended    int64           `json:"ended_ns"`
	Status   int             `json:"status"`
	Outcome  string          `json:"outcome"`
	Version  uint64          `json:"version"`
	Original uint64          `json:"original_version"`
	Body     json.RawMessage `json:"body"`
	Lost     string          `json:"lost,omitempty"`
	Detail   string          `json:"detail,omitempty"`
	Probe    bool            `json:"probe,omitempty"`
}

// Create starts a history file.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, out: bufio.NewWriterSize(file, 1<<16)}, nil
}

// Add writes a request's attempts. An error is kept for Close.
func (w *Writer) Add(r *Request) {
	for _, a := range r.Attempts {
		line := Line{
			ID: r.ID, Route: r.Route.Name, Key: r.Key, Gateway: a.Gateway,
			Due: int64(r.Due), Sent: int64(a.Sent), Ended: int64(a.Ended),
			Status: a.Status, Outcome: a.Outcome, Version: a.Version, Original: a.Original,
			Lost: a.Lost, Probe: a.Probe,
		}
		if a.Answered() && json.Valid(a.Body) {
			line.Body = a.Body
		} else {
			line.Detail = string(a.Body)
		}
		text, err := json.Marshal(&line)
		w.mu.Lock()
		if err != nil {
			w.err = err
		}
		_, _ = w.out.Write(append(text, '\n')) // Flush reports it
		w.mu.Unlock()
	}
}

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.out.Flush(), w.file.Close())
}
