//go:build scenarios

package scenario

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// peakMiB returns the most memory that a process has held, and the sum of that over its children.
func peakMiB(t *testing.T, pid string) (own, children int) {
	_, line, _ := strings.Cut(string(must.Have(os.ReadFile("/proc/"+pid+"/status"))(t)), "VmHWM:")
	must.Have(fmt.Sscan(line, &own))(t)
	for _, list := range must.Have(filepath.Glob("/proc/" + pid + "/task/*/children"))(t) {
		text, _ := os.ReadFile(list) // a thread may have ended
		for child := range strings.FieldsSeq(string(text)) {
			peak, _ := peakMiB(t, child)
			children += peak
		}
	}
	return own >> 10, children
}

// slowClient has small socket buffers, so that what it leaves unread stays at the server.
var slowClient = net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10)
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 32<<10)
	})
}}

// arrivingTogether is few enough not to be an overload, even on a busy host.
const arrivingTogether = 100

// crowd sends the message on connections that stay open until the test ends. It reads only the statuses, if those.
// A # in the message becomes each of 50 numbers in turn.
func crowd(t *testing.T, node *local.Member, message []byte, wantStatuses bool) (statuses []string) {
	var conns []net.Conn
	var sending sync.WaitGroup
	for i := range arrivingTogether {
		conn := must.Have(slowClient.Dial("tcp", strings.TrimPrefix(node.Gateway, "http://")))(t)
		t.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
		must.Pass(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
		if len(message) > 64<<10 {
			must.Pass(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
		}
		sending.Go(func() { _, _ = conn.Write(bytes.Replace(message, []byte("#"), []byte(strconv.Itoa(i%50)), 1)) }) // the gateway may refuse it, or stop reading
	}
	sending.Wait()
	for _, conn := range conns {
		if head := make([]byte, len("HTTP/1.1 200")); wantStatuses {
			must.Have(io.ReadFull(conn, head))(t)
			statuses = append(statuses, string(head[len("HTTP/1.1 "):]))
		}
	}
	return statuses
}

// Thousands of clients of one route stay connected, and take or send nothing more. A one-core
// machine must serve its other routes, within the memory that the manual sets aside.
func TestSlowClientsOfOneRouteLeaveRoomForTheOthers(t *testing.T) {
	const nodeMiB, programMiB = 512, 448
	for i, c := range []struct {
		name, request string
		clients       int
		bodyKiB       int
		// held is how many of the clients must have had an answer that begins so.
		held   int
		status string
	}{
		{name: "downloads", request: "GET /download HTTP/1.1", clients: 4000, held: 4000, status: "200"},
		{name: "event streams", request: "GET /events HTTP/1.1", clients: 8300, held: 8192, status: "200"},
		{name: "large pages", request: "GET /page HTTP/1.1", clients: 4000, held: 4000, status: "200"},
		{name: "downloads of 50 routes", request: "GET /download/# HTTP/1.1", clients: 3000, held: 3000, status: "200"},
		{name: "large pages of 50 routes", request: "GET /page/# HTTP/1.1", clients: 3000, held: 3000, status: "200"},
		{name: "upgrades", request: "GET /socket HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: echo", clients: 4000, held: 4000, status: "101"},
		{name: "small uploads", request: "POST /upload HTTP/1.1\r\nContent-Length: 2048", clients: 8300, bodyKiB: 1},
		{name: "keyed uploads", request: "POST /upload HTTP/1.1\r\nContent-Length: 8000000\r\nIdempotency-Key: k", clients: 300, bodyKiB: 1000},
		{name: "unread uploads", request: "POST /stall HTTP/1.1\r\nContent-Length: 8000000", clients: 2000, bodyKiB: 512},
	} {
		t.Run(c.name, func(t *testing.T) {
			if testing.Short() && i > 1 {
				t.Skip("two kinds are enough for -short")
			}
			// The reserve would count as the node's memory, but stands for that of the next version.
			r := newEmptyRig(t, local.Options{Machines: 1, NodeFlags: []string{"--no-memory-reserve"}})
			must.Have(r.run("deploy", r.binary("bulky")))(t)
			r.awaitService()
			node := r.Machines[0]
			message := append([]byte(c.request+"\r\nHost: files\r\n\r\n"), make([]byte, c.bodyKiB<<10)...)
			held := 0
			for range c.clients / arrivingTogether {
				for _, status := range crowd(t, node, message, c.held > 0) {
					if status == c.status {
						held++
					}
				}
			}
			for i := range 20 {
				time.Sleep(100 * time.Millisecond)
				body := strings.Repeat("x", 60<<10)
				response, err := client.Post(node.Gateway+"/do/nothing/other", "", strings.NewReader(body))
				must.Pass(t, err)
				echo := must.Have(io.ReadAll(response.Body))(t)
				if response.Body.Close(); response.StatusCode != http.StatusOK || string(echo) != body {
					t.Errorf("request %d of another route got %s", i, response.Status)
					break
				}
			}
			inNode, inPrograms := peakMiB(t, fmt.Sprint(node.PID()))
			t.Logf("%d were answered; the node held %d MiB and its programs %d MiB", held, inNode, inPrograms)
			if held < c.held || inNode > nodeMiB || inPrograms > programMiB {
				t.Errorf("want %d answered, %d MiB and %d MiB", c.held, nodeMiB, programMiB)
			}
		})
	}
}
