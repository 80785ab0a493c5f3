// Command audit checks Freshet's promises from outside. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/test/audit/check"
	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
	"github.com/freshet/freshet/test/audit/trial"
)

const usage = `usage:
  audit run [flags]                 record and check every trial, each in its own sandbox
  audit record [flags] CLUSTER OUT  record a load on any cluster, described like sandbox.json
  audit lookups [flags] OUT LOG...  record the origin reads in the logs of one shard's members
  audit check RECORD...             check records`

var errViolated = errors.New("the audit failed")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	commands := map[string]func(context.Context, []string) error{
		"run": runTrials, "record": recordLoad, "lookups": recordLookups, "check": checkRecords,
	}
	err := errors.New(usage)
	if len(os.Args) > 1 && commands[os.Args[1]] != nil {
		err = commands[os.Args[1]](ctx, os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTrials(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	binary := flags.String("freshet", "freshet", "the program to audit")
	earlier := flags.String("upgrade-from", "", "an earlier program, which adds the trial of a rolling upgrade")
	etcd := flags.String("etcd", "", "etcd's program, which adds the trials that restore it from a snapshot")
	seed := flags.Uint64("seed", 1, "seed of the load and the faults")
	only := flags.String("only", "", "run only the trials whose names match this expression")
	overlap := flags.Duration("for", 75*time.Second, "length of each trial with overlapping faults")
	parallel := flags.Int("parallel", 4, "trials at a time")
	keep := flags.Bool("keep", false, "keep the records and logs of trials that pass, too")
	_ = flags.Parse(args) // It exits on an error.
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	root, err := os.MkdirTemp("", "freshet-audit-")
	if err != nil {
		return err
	}
	defer os.Remove(root) // It stays unless it is empty.

	var trials errgroup.Group
	var printing sync.Mutex
	trials.SetLimit(*parallel)
	ran := 0
	all := trial.All(*seed, *overlap)
	if *earlier != "" {
		all = append(all, trial.Upgrade(*seed, *earlier))
	}
	if *etcd != "" {
		all = append(all, trial.EtcdRestores(*seed, *etcd)...)
	}
	for _, t := range all {
		if !chosen.MatchString(t.Name) {
			continue
		}
		ran++
		trials.Go(func() error {
			dir, began := filepath.Join(root, t.Name), time.Now()
			failure := t.Run(ctx, *binary, dir)
			report, err := judge(filepath.Join(dir, trial.HistoryFile))
			err = errors.Join(failure, err)

			printing.Lock()
			defer printing.Unlock()
			fmt.Printf("%s %v, seed %d, %.0f s, in %s\n", t.Name, t.Flags, *seed, time.Since(began).Seconds(), dir)
			if report != nil {
				report.Print(os.Stdout)
			}
			if err != nil {
				fmt.Println("  FAILED:", err)
				return errViolated
			}
			if *keep {
				return nil
			}
			return os.RemoveAll(dir)
		})
	}
	if err := trials.Wait(); err != nil {
		return err
	}
	if ran == 0 {
		return fmt.Errorf("no trial matches %q", *only)
	}
	fmt.Printf("Every promise held in %d trials.\n", ran)
	return nil
}

func recordLoad(ctx context.Context, args []string) (err error) {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	load, header := record.DefaultLoad, history.Header{}
	length := flags.Duration("for", time.Minute, "length of the load, which Ctrl-C shortens; all faults must end within it")
	flags.BoolVar(&header.Quorum, "quorum", false, "the shards are declared acks: quorum")
	flags.IntVar(&header.OriginLimit, "origin-limit", 4000, "the shards' origin limit")
	flags.Uint64Var(&load.Seed, "seed", load.Seed, "seed of the load")
	flags.Int64Var(&load.Keys, "keys", load.Keys, "overwrite the rows of trips with ids below this")
	flags.Int64Var(&load.HotKeys, "hot-keys", load.HotKeys, "keys that get two operations in three")
	flags.IntVar(&load.Readers, "readers", load.Readers, "sessions that read")
	flags.IntVar(&load.Writers, "writers", load.Writers, "sessions that read and write")
	flags.Float64Var(&load.Hasty, "hasty", 0, "share of transactions with synchronous_commit off")
	flags.Float64Var(&load.Lingering, "lingering", 0, "share of transactions that stay open for up to a second")
	flags.BoolVar(&load.Web, "web", false, "commit and read in an HTTP service too")
	flags.BoolVar(&load.Large, "large", false, "write rows of up to 2 MB, and read some slowly; use few keys")
	flags.BoolVar(&load.Flood, "flood", false, "flood one key at a time through the Go client")
	flags.BoolVar(&load.Deep, "deep", false, "send each node pipelines of 24,000 strict reads")
	flags.DurationVar(&load.Think, "think", load.Think, "a session's mean pause")
	if _ = flags.Parse(args); flags.NArg() != 2 {
		return errors.New(usage)
	}
	if load.HotKeys < 1 || load.HotKeys > load.Keys {
		return errors.New("-hot-keys must lie between 1 and -keys")
	}
	if load.Large {
		header.Needs = append(header.Needs, history.SlowRows)
	}
	if load.Deep {
		header.Needs = append(header.Needs, history.DeepPipelines)
	}
	if load.Flood {
		header.Needs = append(header.Needs, history.Floods)
	}
	cluster, err := record.ReadCluster(flags.Arg(0))
	if err != nil {
		return err
	}
	log, err := history.Create(flags.Arg(1))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	log.Add(history.History{Header: &header})
	recorder, err := record.Open(ctx, cluster, load, log)
	if err != nil {
		return err
	}
	defer recorder.Close()
	fmt.Printf("The load began at %.3f s of the record. Faults may start.\n", log.Now().Seconds())
	ctx, cancel := context.WithTimeout(ctx, *length)
	defer cancel()
	return recorder.Run(ctx)
}

func recordLookups(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("lookups", flag.ExitOnError)
	shard := flags.Int("shard", 0, "the shard whose members wrote the logs")
	if _ = flags.Parse(args); flags.NArg() < 2 {
		return errors.New(usage)
	}
	log, err := history.Create(flags.Arg(0))
	if err != nil {
		return err
	}
	for _, path := range flags.Args()[1:] {
		err = errors.Join(err, record.AddLookups(log, *shard, path))
	}
	return errors.Join(err, log.Close())
}

func checkRecords(_ context.Context, paths []string) error {
	report, err := judge(paths...)
	if report != nil {
		report.Print(os.Stdout)
	}
	return err
}

func judge(paths ...string) (*check.Report, error) {
	h, err := history.Load(paths...)
	if err != nil {
		return nil, err
	}
	report := check.Check(h)
	if !report.Passed() {
		return report, errViolated
	}
	return report, nil
}
