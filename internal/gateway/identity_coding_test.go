package gateway

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// Behind a proxy, only a missing last chunk shows that a stream broke off.
func TestAHandlerCannotTurnChunkingOff(t *testing.T) {
	address, client := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Transfer-Encoding", "identity")
		_, _ = io.WriteString(w, "a row")
		w.(http.Flusher).Flush()
	}).listen(1)
	response, err := client.Get("http://" + address + "/app/a/")
	must.Pass(t, err)
	defer response.Body.Close()
	if !slices.Equal(response.TransferEncoding, []string{"chunked"}) {
		t.Errorf("its transfer encoding is %q", response.TransferEncoding)
	}
}
