package travel

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAFieldIsNotMarshalledWhileAWriterHoldsTheErrorsMutex(t *testing.T) {
	sent := new(queuesError)
	var wrong error
	sent.Deferred = &deferred{func() string {
		wrong = errors.New("its method ran, and would end the process if the writer were changing a map")
		return "a"
	}}
	sent.Lock()
	defer sent.Unlock()
	_ = Copy(sent)
	knownbug.Expect(t, "held-mutex-crashes-error-copy", wrong)
}

func TestAPauseDoesNotFreeAnErrorsMutexDuringItsCopy(t *testing.T) {
	setPatience(t, time.Millisecond)
	sent, state := new(queuesError), "whole"
	sent.Deferred = &deferred{func() string {
		// It is paused until a writer gets the mutex, or until that is unlikely to happen.
		for end := time.Now().Add(10 * time.Second); state == "whole" && time.Now().Before(end); time.Sleep(time.Millisecond) {
			if sent.TryLock() {
				state = "torn"
				sent.Unlock()
			}
		}
		return state
	}}
	var wrong error
	if got, ok := errors.AsType[*queuesError](Copy(sent)); ok && got.Deferred != nil && got.Deferred.text() == "torn" {
		wrong = errors.New("a value that was written during its copy has arrived")
	}
	knownbug.ExpectRace(t, "pause-frees-errors-mutex", wrong)
}
