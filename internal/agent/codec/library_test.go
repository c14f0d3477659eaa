package codec_test

import (
	"math/big"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/gofeaturespb"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTimesKeepTheirInstantAndZone(t *testing.T) {
	paris, err := time.LoadLocation("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	type date time.Time
	winter := time.Date(2030, 1, 2, 3, 4, 5, 6, paris)
	for _, sent := range []time.Time{
		{}, time.Now(), winter, winter.UTC(), winter.AddDate(-300, 0, 0), winter.AddDate(20000, 0, 0),
		winter.In(time.FixedZone("CET", 3600)), winter.In(time.FixedZone("", -12345)),
		winter.In(must.Get(time.LoadLocation("Etc/UTC"))), winter.In(must.Get(time.LoadLocation("Etc/GMT+5"))),
	} {
		arrived := bothWays(t, date(sent))
		if arrived[0] != arrived[1] {
			t.Errorf("%v arrived as %#v and as %#v", sent, arrived[0], arrived[1])
		}
		// Round(0) drops the monotonic reading; six months on, the rules show.
		got, want := time.Time(arrived[0]), sent.Round(0)
		if got.String() != want.String() || got.AddDate(0, 6, 0).String() != want.AddDate(0, 6, 0).String() {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	for _, got := range bothWays(t, []*time.Location{nil, time.UTC, time.Local, paris}) {
		if got[0] != nil || got[1] != time.UTC || got[2] != time.Local || winter.In(got[3]).String() != winter.String() {
			t.Errorf("got %v", got)
		}
	}
}

func TestStandardTypes(t *testing.T) {
	type standard struct {
		Rat   *big.Rat
		Float big.Float
		URL   url.URL
	}
	sent := standard{big.NewRat(22, 7), *big.NewFloat(1.5), url.URL{Host: "example.com", User: url.UserPassword("a", "b")}}
	for _, got := range bothWays(t, sent) {
		if !reflect.DeepEqual(got, sent) {
			t.Errorf("got %+v, want %+v", got, sent)
		}
	}
}

func TestATypeThatEmbedsAURLKeepsItsParts(t *testing.T) {
	type link struct{ url.URL }
	type titled struct {
		url.URL
		Title string
	}
	type both struct {
		Link   link
		Titled titled
	}
	for _, u := range []url.URL{{Path: "//a/b"}, {Path: "/a", RawQuery: "b#c"}, {Host: "h", User: url.User("u")}} {
		sent := both{link{u}, titled{u, "t"}}
		for _, got := range bothWays(t, sent) {
			if !reflect.DeepEqual(got, sent) {
				t.Errorf("got %#v, want %#v", got, sent)
			}
		}
	}
}

func TestProtobufMessages(t *testing.T) {
	oneofs, err := structpb.NewStruct(map[string]any{"a": 1, "b": []any{"x", nil, true, map[string]any{"c": 2}}})
	if err != nil {
		t.Fatal(err)
	}
	oneofs.Fields["unset"] = &structpb.Value{}
	oneofs.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 5))
	checkProtobuf(t, oneofs)
	checkProtobuf(t, protodesc.ToFileDescriptorProto(descriptorpb.File_google_protobuf_descriptor_proto))

	extended := &descriptorpb.FeatureSet{}
	proto.SetExtension(extended, gofeaturespb.E_Go, &gofeaturespb.GoFeatures{})
	c := mustCodec[*descriptorpb.FeatureSet](t)
	_, appendErr := c.Append(nil, &extended)
	_, copyErr := c.Copy(extended)
	for _, err := range []error{appendErr, copyErr} {
		if err == nil || !strings.Contains(err.Error(), "extensions") {
			t.Errorf("a message with an extension gave %v", err)
		}
	}
}

func checkProtobuf[M proto.Message](t *testing.T, sent M) {
	t.Helper()
	want, size := proto.Clone(sent), proto.Size(sent)
	arrived := bothWays(t, sent)
	if !reflect.DeepEqual(arrived[0], arrived[1]) {
		t.Error("the local copy differs from the remote one")
	}
	proto.Reset(sent)
	for _, got := range arrived {
		if !proto.Equal(got, want) || proto.Size(got) != size {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
