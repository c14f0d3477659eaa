package kv

import (
	"errors"
	"fmt"
	"strings"
)

// ErrNotEnough matches every *Shortage.
var ErrNotEnough = errors.New("not enough")

// A Shortage is the error of a take that a counter could not cover.
type Shortage struct {
	Counter, Key string
	Amount       int64
}

func (s *Shortage) Error() string {
	return fmt.Sprintf("counter %q, key %.80q: there is less than %d", s.Counter, s.Key, s.Amount)
}

func (s *Shortage) Unwrap() error { return ErrNotEnough }

// TakeError turns the result of a take into the error that the program gets.
func (k Key) TakeError(amount int64, taken bool, err error) error {
	if err == nil && !taken {
		return &Shortage{strings.TrimPrefix(k.Space, CounterPrefix), k.Name, amount}
	}
	return k.CounterError(err)
}

// CounterError adds the counter and its key to an error, unless that is nil.
func (k Key) CounterError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("counter %q, key %.80q: %w", strings.TrimPrefix(k.Space, CounterPrefix), k.Name, err)
}
