package load

import (
	"io"
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/trial/history"
)

// BenchmarkExchange compares the client with net/http's. The server's cost is in both.
func BenchmarkExchange(b *testing.B) {
	client, servers := clientOf(b, 1, func(w http.ResponseWriter, _ *http.Request) {
		respond(w, history.Done)
		_, _ = io.WriteString(w, `{"build":"b1","digest":"0123456789abcdef","counts":[]}`)
	})
	r := &history.Request{ID: "x", Route: parse(b, `{"seconds": 1, "load": 0}`).Route("plain")}
	b.Run("pool", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if a := client.attempt(r, client.gateways[0]); !a.Answered() {
				b.Fatal(a)
			}
		}
	})
	b.Run("net/http", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			response, err := servers[0].Client().Get(servers[0].URL + "/r/plain?key=0&id=x")
			if err != nil {
				b.Fatal(err)
			}
			_, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
	})
}
