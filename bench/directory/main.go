// Command directory measures authorities under the check-ins, probes and tickets of many peers.
//
//	go run ./bench/directory [-peer-count 1000000] [-join 7m] [-duration 15m] [-reconnect 4m] [-output DIRECTORY]
//
// Each authority is a process with -core-count scheduler threads. Each peer has its own keys, loopback
// address and UDP socket and runs the real enrollment client while it calls, but serves no seat. Peers leave without
// notice. To scale a run down, divide -peer-count and -sample-size by the same factor.
// The command prints a JSON report, and leaves logs and CPU profiles in the output directory.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/process"
)

const (
	defaultAuthorityCount = 4
	// maxPeersPerProcess running peers stay below common limits on open files. The others are suspended.
	maxPeersPerProcess = 12_500
	// startDelay lets the authorities decide their first blocks, and settleDelay the last peers join.
	startDelay  = 3 * time.Second
	settleDelay = 5 * time.Second
	// childCommand is followed by a task in JSON.
	childCommand = "child"
)

// plan is what all processes of a run share.
type plan struct {
	OutputDirectory string
	PeerCount       int
	AuthorityCount  int
	CoreCount       int
	HourlyChurn     float64
	SampleSize      int
	// ProviderFraction and SeatFraction are the independent probabilities that a peer needs a ticket, and that it offers a seat.
	ProviderFraction, SeatFraction float64
	// Peers join evenly from JoinStart to JoinEnd. Churn lasts from Start to End, and then all peers reconnect evenly until ReconnectEnd.
	JoinStart, JoinEnd, Start, End, ReconnectEnd time.Time
}

func (p *plan) getPeerProcessCount() int {
	return (min(p.PeerCount, 4*p.SampleSize) + maxPeersPerProcess - 1) / maxPeersPerProcess
}

func (p *plan) isMeasured(at time.Time) bool { return at.After(p.Start) && at.Before(p.End) }

// task is the work of one child process.
type task struct {
	plan
	Genesis     *epoch.Genesis
	IsAuthority bool
	Index       int
}

// getPath returns the path of the task's file with extension.
func (t *task) getPath(extension string) string {
	role := "peers"
	if t.IsAuthority {
		role = "authority"
	}
	return filepath.Join(t.OutputDirectory, fmt.Sprintf("%s-%d%s", role, t.Index, extension))
}

func main() {
	if err := runCommand(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "directory:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string, output io.Writer) error {
	if len(arguments) == 2 && arguments[0] == childCommand {
		return runChild([]byte(arguments[1]))
	}
	p, err := parsePlan(arguments)
	if err != nil {
		return err
	}
	tasks, err := prepareTasks(p)
	if err != nil {
		return err
	}
	if err := runTasks(tasks); err != nil {
		return err
	}
	summary, err := buildReport(tasks)
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(summary)
}

func parsePlan(arguments []string) (p plan, err error) {
	flags := flag.NewFlagSet("directory", flag.ContinueOnError)
	flags.StringVar(&p.OutputDirectory, "output", os.TempDir(), "create the run's directory in this `directory`")
	flags.IntVar(&p.PeerCount, "peer-count", 1_000_000, "peers that are online at any time")
	flags.IntVar(&p.AuthorityCount, "authority-count", defaultAuthorityCount, "authorities; one has the load of each of four, except for their consensus")
	flags.IntVar(&p.CoreCount, "core-count", 4, "GOMAXPROCS of each authority")
	flags.Float64Var(&p.HourlyChurn, "hourly-churn", 0.15, "fraction of the peers that is replaced per hour")
	flags.IntVar(&p.SampleSize, "sample-size", epoch.DefaultRosterSampleSize, "hosts at which the roster sample aims")
	flags.Float64Var(&p.ProviderFraction, "provider-fraction", 0.3, "fraction of the peers that need a ticket")
	flags.Float64Var(&p.SeatFraction, "seat-fraction", 1, "fraction of the peers that offer a seat")
	reconnectDuration := flags.Duration("reconnect", 0, "time in which all peers finally check in again and repeat their requests for tickets; 0 omits that")
	joinDuration := flags.Duration("join", 7*time.Minute, "time in which all peers start")
	duration := flags.Duration("duration", 15*time.Minute, "time of the measurement")
	if err := flags.Parse(arguments); err != nil {
		return p, err
	}
	if p.PeerCount < 1 || min(p.CoreCount, p.AuthorityCount, p.SampleSize) < 1 || p.HourlyChurn <= 0 || min(*joinDuration, *reconnectDuration) < 0 || *duration < time.Second {
		return p, errors.New("expected a -duration of at least 1s, and positive other values")
	}
	p.JoinStart = time.Now().Add(startDelay)
	p.JoinEnd = p.JoinStart.Add(*joinDuration)
	p.Start = p.JoinEnd.Add(settleDelay)
	p.End = p.Start.Add(*duration)
	p.ReconnectEnd = p.End.Add(*reconnectDuration)
	p.OutputDirectory, err = os.MkdirTemp(p.OutputDirectory, "cohortnet-directory-")
	return p, err
}

// prepareTasks creates a network with the default parameters, except for those that loopback addresses need.
func prepareTasks(p plan) (tasks []*task, _ error) {
	addresses, err := authority.FindLoopbackAddresses(p.AuthorityCount)
	if err != nil {
		return nil, err
	}
	genesis, secrets, err := authority.GenerateNetwork(rand.Reader, "directory-benchmark", epoch.LocalParameters(), addresses)
	if err != nil {
		return nil, err
	}
	genesis.RosterSampleSize = p.SampleSize
	if err := genesis.Finalize(); err != nil {
		return nil, err
	}
	for index, secret := range secrets {
		t := &task{plan: p, Genesis: genesis, IsAuthority: true, Index: index}
		if err := authority.SaveSecret(t.getPath(""), secret); err != nil {
			return nil, err
		}
		tasks = append(tasks, t)
	}
	for index := range p.getPeerProcessCount() {
		tasks = append(tasks, &task{plan: p, Genesis: genesis, Index: index})
	}
	return tasks, nil
}

func runTasks(tasks []*task) (err error) {
	group, err := process.NewGroup(len(tasks))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, group.Close()) }()
	var children errgroup.Group
	for _, t := range tasks {
		encoded, err := json.Marshal(t)
		if err != nil {
			return err
		}
		child, err := group.Start(t.getPath(".log"), nil, childCommand, string(encoded))
		if err != nil {
			return err
		}
		children.Go(child.Wait)
	}
	return children.Wait()
}

func runChild(encodedTask []byte) error {
	var t task
	if err := json.Unmarshal(encodedTask, &t); err != nil {
		return err
	}
	if err := t.Genesis.Finalize(); err != nil {
		return err
	}
	run := runPeers
	if t.IsAuthority {
		run = runAuthority
	}
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	measured, err := run(process.WatchParent(context.Background(), os.Stdin), &t)
	pprof.StopCPUProfile()
	if err := errors.Join(err, os.WriteFile(t.getPath(".pprof"), profile.Bytes(), 0o600)); err != nil {
		return err
	}
	encoded, err := json.Marshal(measured)
	if err != nil {
		return err
	}
	return os.WriteFile(t.getPath(".json"), encoded, 0o600)
}
