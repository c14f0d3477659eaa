package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	cluster "github.com/placewell/placewell/internal/trial/local"
)

func check(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func build(b *testing.B, dir string, flags ...string) string {
	binary := filepath.Join(b.TempDir(), "binary")
	cmd := exec.Command("go", append([]string{"build", "-o", binary}, flags...)...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		b.Fatalf("%v\n%s", err, out)
	}
	return binary
}

// start returns a cluster with default settings, and a machine for each of local and remote.
func start(b *testing.B, command string) *cluster.Cluster {
	flags := []string{"--cores", "4", "--module-memory-mib", "4000"}
	c, err := cluster.Start(b.Context(), cluster.Options{Binary: command, Managers: 3, NodeFlags: append(flags, "--label", local)})
	check(b, err)
	b.Cleanup(c.Close)
	c.Machines = append(c.Machines, c.NewMember("node", "machine2", append(flags, "--label", remote)...))
	check(b, c.Machines[1].Start())
	return c
}

func deploy(b *testing.B, c *cluster.Cluster, program string) {
	_, err := c.Run(b.Context(), "deploy", program, "--again")
	check(b, err)
}

// alone runs the program by hand, and returns its URL once it answers.
func alone(b *testing.B, program, variable string) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	listener.Close()
	cmd := exec.CommandContext(b.Context(), program)
	cmd.Env = append(os.Environ(), variable+"="+address)
	check(b, cmd.Start())
	b.Cleanup(func() { _ = cmd.Wait() }) // it was killed
	await(b, "http://"+address)
	return "http://" + address
}

func await(b *testing.B, url string) {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		err := exchange(http.DefaultClient, url+"/echo", noise, noise)
		if err == nil {
			return
		}
		if time.Since(began) > time.Minute {
			b.Fatal(err)
		}
	}
}

// expected is written the answer that it is.
type expected []byte

func (e *expected) Write(p []byte) (int, error) {
	rest, ok := bytes.CutPrefix(*e, p)
	if *e = rest; !ok {
		return 0, errWrong
	}
	return len(p), nil
}

var copyBuffer = make([]byte, 64<<10)

// exchange posts a body, and checks the answer.
func exchange(c *http.Client, url string, body []byte, want expected) error {
	response, err := c.Post(url, "", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.CopyBuffer(&want, response.Body, copyBuffer); err != nil || len(want) > 0 || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %w", response.Status, cmp.Or(err, errWrong))
	}
	return nil
}

// BenchmarkInside times what a handler does: calls, and table operations.
func BenchmarkInside(b *testing.B) {
	c := start(b, build(b, "../../cmd/placewell"))
	deploy(b, c, build(b, "."))
	for _, name := range names {
		b.Run(name, func(b *testing.B) {
			response, err := http.Get(fmt.Sprint(c.Gateways()[0], "/time/", name, "?n=", b.N))
			check(b, err)
			defer response.Body.Close()
			answer := string(must.Get(io.ReadAll(response.Body)))
			if response.StatusCode != http.StatusOK {
				b.Fatal(answer)
			}
			b.ReportMetric(float64(number(answer))/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkHTTP times one client's requests: to net/http, directly and through its proxy; to the program run
// by hand; to the gateways on the handler's machine and on another; and to the first of those with package client, which adds a key.
func BenchmarkHTTP(b *testing.B) {
	c, program := start(b, build(b, "../../cmd/placewell")), build(b, ".")
	deploy(b, c, program)
	urls := map[string]string{"plain": alone(b, program, "PLAIN_HTTP"), "alone": alone(b, program, "PLACEWELL_HTTP")}
	urls["near"], urls["far"], urls["keyed"] = c.Gateways()[0], c.Gateways()[1], c.Gateways()[0]
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(urls["plain"]))))
	defer proxy.Close()
	urls["proxy"] = proxy.URL
	run := func(name, path string, body, want []byte) {
		for way := range strings.FieldsSeq("plain proxy alone near far keyed") {
			caller := http.DefaultClient
			if way == "keyed" {
				if caller = (&http.Client{Transport: &client.Transport{}}); len(body) > 8<<20 {
					continue
				}
			}
			b.Run(name+"/"+way, func(b *testing.B) {
				for b.Loop() {
					check(b, exchange(caller, urls[way]+path, body, want))
				}
			})
		}
	}
	for _, size := range sizes {
		run(fmt.Sprint("echo/", size), "/echo", randomBytes(size), randomBytes(size))
	}
	large := bytes.Repeat(noise, 4096)
	sum := digest(bytes.NewReader(large), 1)
	run("up/256MiB", "/up", large, sum)
	run("up-in-4KiB-reads/256MiB", "/sips", large, sum)
	run("down/256MiB", "/down/4096/65536", nil, large)
	run("down/100000x40", "/down/100000/40", nil, bytes.Repeat(noise[:40], 100_000))
	run("events/10000x40", "/down/10000/40?flush", nil, bytes.Repeat(noise[:40], 10_000))
	run("pipeline/65536", "/pipeline", nil, noise)
}

// BenchmarkStart times how long a program takes to answer, from nothing and when it replaces itself.
func BenchmarkStart(b *testing.B) {
	command, small, large := build(b, "../../cmd/placewell"), build(b, "."), build(b, ".")
	check(b, os.WriteFile(large, append(must.Get(os.ReadFile(large)), randomBytes(200<<20)...), 0o700))
	for _, p := range []struct{ name, program string }{
		{"small", small}, {"200MiB", large},
		{"200modules", build(b, ".", "-ldflags=-X main.extraModules=196")}, {"500modules", build(b, ".", "-ldflags=-X main.extraModules=496")},
	} {
		b.Run(p.name, func(b *testing.B) {
			totals := map[string]time.Duration{}
			time := func(what string, work func()) {
				began := time.Now()
				work()
				totals[what] += time.Since(began)
				b.ReportMetric(totals[what].Seconds()/float64(b.N), what+"-s")
			}
			for range b.N {
				var c *cluster.Cluster
				time("plain", func() { alone(b, p.program, "PLAIN_HTTP") })
				time("alone", func() { alone(b, p.program, "PLACEWELL_HTTP") })
				time("cluster", func() { c = start(b, command) })
				time("deploy", func() { deploy(b, c, p.program); await(b, c.Gateways()[0]) })
				time("redeploy", func() { deploy(b, c, p.program); await(b, c.Gateways()[0]) })
			}
		})
	}
}
