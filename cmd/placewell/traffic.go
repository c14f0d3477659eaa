package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// maxTrafficBytes bounds a file of saved traffic. The largest call graph takes about half.
const maxTrafficBytes = 12 << 20

func trafficCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "traffic FILE",
		Short: "Save the serving version's traffic, for `deploy --traffic` on a new cluster",
		Long: `Save the serving version's traffic: its mix of routes, its call graph and its costs.

A new cluster knows none of these, so its first layout makes many remote calls until
it has regrouped. With "deploy --traffic FILE" the first layout is made for them. The
file suits a fleet of any size, and holds no requests or data.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		file, err := o.Traffic(ctx)
		if err != nil {
			return err
		}
		write := func(_ context.Context, w io.Writer) error { return json.NewEncoder(w).Encode(file) }
		return o.report(writeWhole(ctx, o.args[0], write), "wrote "+o.args[0])
	})
}

// expectTraffic has a deploy placed for the traffic saved at path, and says how well that fits.
func (o operator) expectTraffic(ctx context.Context, path string, d *admin.Deploy) error {
	file, err := readTraffic(path)
	var fit profile.Fit
	if err == nil {
		fit, err = file.Fit(&d.Release.Program)
	}
	if err != nil {
		return fmt.Errorf("cannot use the traffic in %s: %w", path, err)
	}
	fmt.Fprintf(o.out, "traffic: %.0f%% of the requests in %s fit this program, and %.0f%% of their calls; it has seen %d of the %d routes\n",
		100*fit.Requests, path, 100*fit.Calls, len(d.Release.Program.Routes)-fit.UnseenRoutes, len(d.Release.Program.Routes))
	if d.DryRun {
		return nil
	}
	return o.ExpectTraffic(ctx, admin.ExpectedTraffic{ID: d.ID, Traffic: file})
}

func readTraffic(path string) (*profile.File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	saved, err := io.ReadAll(io.LimitReader(f, maxTrafficBytes))
	if err != nil {
		return nil, err
	}
	file := new(profile.File)
	text := textfile.Decode(saved)
	if err := json.Unmarshal(text, file); err != nil {
		err = withLine(text, err)
		return nil, fmt.Errorf("it is not JSON of up to %d MiB from `placewell traffic`: %w", maxTrafficBytes>>20, err)
	}
	return file, nil
}

// withLine adds its line to an error from decoding text as JSON.
func withLine(text []byte, err error) error {
	var offset int64
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		offset = syntax.Offset
	} else if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		offset = mistyped.Offset
	} else {
		return err
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:max(offset-1, 0)], []byte("\n")), err)
}
