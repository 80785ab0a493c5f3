package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// An application's process and its parent exchange four JSON values, on its standard input and output:
//
//  1. The parent sends an order.
//  2. The application connects, and sends true.
//  3. Once all have, the parent sends the end of warm-up.
//  4. The application sends its share of the load, and then its record.
type order struct {
	Setting
	Run report.Run
}

// process is the parent's handle on an application.
type process struct {
	to   *json.Encoder
	from *json.Decoder
}

// processes has one for each application. They end with the context of their start.
type processes []process

func (r *localRun) sendFromProcesses(ctx context.Context, setting Setting) ([]*report.Record, error) {
	all, err := startProcesses(ctx, r.Application, order{setting, r.run})
	if err != nil {
		return nil, err
	}
	return r.observe(ctx, all.send)
}

func startProcesses(ctx context.Context, command []string, o order) (all processes, err error) {
	apps := o.Run.Generators
	o.Driving.Apps = 1
	for o.FirstApp = range apps {
		child := exec.CommandContext(ctx, command[0], command[1:]...)
		child.Stderr = os.Stderr
		to, err1 := child.StdinPipe()
		from, err2 := child.StdoutPipe()
		if err := errors.Join(err1, err2, child.Start()); err != nil {
			return nil, fmt.Errorf("start an application: %w", err)
		}
		context.AfterFunc(ctx, func() { _ = child.Wait() }) // One that fails has said why, and sends no record.
		p := process{json.NewEncoder(to), json.NewDecoder(from)}
		if err := p.to.Encode(o); err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	for number, p := range all {
		if err := p.from.Decode(new(bool)); err != nil {
			return nil, fmt.Errorf("application %d did not start: %w", number, err)
		}
	}
	return all, nil
}

func (all processes) send(_ context.Context, run report.Run) ([]*report.Record, error) {
	records := make([]*report.Record, len(all))
	var group errgroup.Group
	for number, p := range all {
		group.Go(func() error {
			if err := errors.Join(p.to.Encode(run.Zero), p.from.Decode(&records[number])); err != nil {
				return fmt.Errorf("application %d left no record: %w", number, err)
			}
			return nil
		})
	}
	return records, group.Wait()
}

// RunApplication is what Local.Application must run. If profile is not empty, the first application writes a CPU profile to that file.
func RunApplication(ctx context.Context, connect Connector, profile string) error {
	from, to := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var o order
	if err := from.Decode(&o); err != nil {
		return err
	}
	w, err := o.Run.Scaled()
	if err != nil {
		return err
	}
	if profile != "" && o.FirstApp == 0 {
		file, err := os.Create(profile)
		if err != nil {
			return err
		}
		defer file.Close()
		o.Driving.Profile = file
	}
	g := newGenerator(o.Driving, o.Run, w, o.FirstApp, func(_ context.Context, id trips.ID) (traffic.Route, error) {
		dsn, err := o.Sandbox.PrimaryFor(int64(id))
		return traffic.Route{DSN: dsn, Done: func() {}}, err
	})
	defer g.Close()
	target, stop, err := connect(ctx, o.Setting, g)
	if err != nil {
		return err
	}
	defer stop()
	if err := g.Connect(ctx, target); err != nil {
		return err
	}
	if err := errors.Join(to.Encode(true), from.Decode(&o.Run.Zero)); err != nil {
		return err
	}
	ctx, orphaned := context.WithCancel(ctx)
	go func() {
		defer orphaned()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	g.SetZero(time.Unix(o.Run.Zero, 0))
	record, err := drive(ctx, o.Driving, g, o.Run, &progress{})
	if err != nil {
		return err
	}
	conclude(ctx, record, g, o.Sandbox)
	return to.Encode(record)
}
