package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestACallThatIsNotYetReadCountsAgainstItsRoute(t *testing.T) {
	for size, want := range map[int]int64{0: 0, 100: 100, 9000: 9000, maxInlineBody: maxInlineBody, maxInlineBody + 1: http2Window, http2Window: http2Window} {
		bubble.Test(t, func(t *testing.T) {
			begin := make(chan struct{})
			r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
				<-begin
				echo(w, r)
			})
			sent := bytes.Repeat([]byte("seven b"), size)[:size]
			request := httptest.NewRequest(http.MethodPost, "/only", io.NopCloser(iotest.HalfReader(bytes.NewReader(sent))))
			request.ProtoMajor = 2
			request.Header.Set("Content-Type", "application/grpc")
			w := httptest.NewRecorder()
			go r.ServeHTTP(w, request)
			synctest.Wait()
			if got := r.bodyBytes.Load(); got != want {
				t.Errorf("a call of %d bytes counts for %d", size, got)
			}
			close(begin)
			synctest.Wait()
			if left := r.bodyBytes.Load(); !bytes.Equal(w.Body.Bytes(), sent) || left != 0 {
				t.Errorf("of %d bytes, %d came back, and %d are still counted", size, w.Body.Len(), left)
			}
		})
	}
}
