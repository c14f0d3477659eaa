package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestACallThatIsNotYetReadCountsAgainstItsRoute(t *testing.T) {
	held := make(chan int64, 1)
	var r *rig
	r = newRig(t, func(http.ResponseWriter, *http.Request) { held <- r.bodyBytes.Load() })
	request := httptest.NewRequest(http.MethodPost, "/only", strings.NewReader(strings.Repeat("x", http2Window)))
	request.ProtoMajor, request.ContentLength = 2, -1
	request.Header.Set("Content-Type", "application/grpc")
	r.ServeHTTP(httptest.NewRecorder(), request)
	var wrong error
	if <-held == 0 {
		wrong = errors.New("a large gRPC call counts for nothing until its handler reads")
	}
	knownbug.Expect(t, "http2-uploads-escape-quota", wrong)
}
