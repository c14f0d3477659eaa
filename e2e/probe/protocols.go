package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/placewell/placewell"
)

type text = wrapperspb.StringValue

// protocols serves stock handlers of other libraries, behind a middleware.
func (f *front) protocols() http.Handler {
	services := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(services, health.NewServer())
	mux := http.NewServeMux()
	mux.Handle("/grpc.health.v1.Health/", services)
	mux.Handle("/probe.Echo/Once", connect.NewUnaryHandlerSimple("/probe.Echo/Once", echoOnce))
	mux.Handle("/probe.Echo/Chat", connect.NewBidiStreamHandler("/probe.Echo/Chat", echoChat))
	mux.HandleFunc("/events", f.events)
	mux.HandleFunc("/socket", echoSocket)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Seen-By-Middleware", fmt.Sprint(r.Proto, " tls=", r.TLS != nil))
		mux.ServeHTTP(w, r)
	})
}

func echoOnce(_ context.Context, in *text) (*text, error) {
	if in.Value == "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("say something"))
	}
	return in, nil
}

func echoChat(_ context.Context, stream *connect.BidiStream[text, text]) error {
	for {
		in, err := stream.Receive()
		if err == nil {
			err = stream.Send(in)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// events sends one event, and another when its version drains.
func (f *front) events(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	fmt.Fprintf(w, "data: %s\n\n", f.Greeting)
	if http.NewResponseController(w).Flush() == nil {
		<-placewell.Draining(r.Context())
		began := time.Now()
		<-r.Context().Done()
		fmt.Fprintf(w, "data: goodbye after %v\n\n", time.Since(began).Round(time.Second))
	}
}

func echoSocket(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, nil)
	for err == nil {
		var message []byte
		if _, message, err = socket.Read(r.Context()); err == nil {
			err = socket.Write(r.Context(), websocket.MessageBinary, message)
		}
	}
}
