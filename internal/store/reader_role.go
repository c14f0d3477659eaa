package store

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var errReader = errors.New("a reader can only list the records of a table or a counter")

// emptyMessage is a map with no entries, in CBOR.
const emptyMessage = 0xa0

// tablesOnly serves a pki.Reader, who may find a shard's leader and list the program's own spaces.
func tablesOnly(records *rpc.Mux) rpc.Handler {
	return func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		switch op &^ kv.ToLeader {
		case uint16(kv.OpDescribe):
		case uint16(kv.OpAwait):
			request = []byte{emptyMessage} // A kv.Testimony can stop the shard.
		case kv.OpList:
			var listing kv.Listing
			if listing.Parse(request) != nil || !kv.IsTable(listing.From.Space) && !listing.From.IsCounter() {
				return nil, errReader
			}
		default:
			return nil, errReader
		}
		return records.Serve(ctx, op, request, reply)
	}
}
