// Services runs one module as a gRPC service, without TLS, and serves its routes
// over HTTP. Its arguments are the deployment's IP and the module's name.
package main

import (
	"context"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/placewell/placewell/bench/peer"
	"github.com/placewell/placewell/bench/peer/services/pb"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/wiring"
	"github.com/placewell/placewell/internal/trial/workload"
)

// A fixed window spares the pings by which gRPC would size it, and workers spare
// the growth of a new stack for each call.
const (
	window  = 1 << 20
	workers = 32
)

func main() {
	ip, name := os.Args[1], os.Args[2]
	conns := map[*workload.Module]*grpc.ClientConn{}
	p := peer.Load(func(w *workload.Workload, to *workload.Method) wiring.Send {
		if conns[to.Module] == nil {
			address, _ := peer.ServiceAddresses(ip, w, to.Module)
			conns[to.Module] = connect(address)
		}
		return sender(conns[to.Module], "/"+to.Module.Name+"/"+to.Name)
	})
	module := p.Modules[slices.IndexFunc(p.Modules, func(m *workload.Module) bool { return m.Name == name })]
	p.Open(module)

	service := &grpc.ServiceDesc{ServiceName: name}
	for _, m := range module.Methods {
		service.Methods = append(service.Methods, grpc.MethodDesc{MethodName: m.Name, Handler: handler(p.Bodies[m.Index])})
	}
	server := grpc.NewServer(grpc.NumStreamWorkers(workers), grpc.MaxRecvMsgSize(math.MaxInt32),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window))
	server.RegisterService(service, nil)
	calls, requests := peer.ServiceAddresses(ip, p.Workload, module)
	listener, err := net.Listen("tcp", calls)
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(server.Serve(listener)) }()
	log.Fatal(http.ListenAndServe(requests, p.Handler()))
}

// connect dials only when the first call is made.
func connect(address string) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	if err != nil {
		log.Fatal(err)
	}
	return conn
}

func sender(conn *grpc.ClientConn, method string) wiring.Send {
	return func(ctx context.Context, r synth.Request) (synth.Reply, error) {
		var reply pb.Reply
		err := conn.Invoke(ctx, method, &pb.Request{Key: r.Key, Id: r.ID, PathHash: r.PathHash, Payload: pb.Pack(r.Payload)}, &reply)
		return synth.Reply{Digest: reply.Digest, Payload: pb.Unpack(reply.Payload)}, err
	}
}

func handler(body *synth.Method) grpc.MethodHandler {
	return func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var r pb.Request
		if err := decode(&r); err != nil {
			return nil, err
		}
		reply, err := body.Serve(ctx, synth.Request{Key: r.Key, ID: r.Id, PathHash: r.PathHash, Payload: pb.Unpack(r.Payload)})
		return &pb.Reply{Digest: reply.Digest, Payload: pb.Pack(reply.Payload)}, err
	}
}
