package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/cohortnet/bench/compare/jsonfile"
	"example.com/cohortnet/bench/compare/kademlia"
)

// TestMain lets the test binary act as a worker.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == kademlia.WorkerCommand {
		main()
		return
	}
	m.Run()
}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestKademliaFindsProviders(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("each host needs its own loopback address")
	}
	for transport, network := range map[string]string{
		kademlia.TransportTCP:  `{}`,
		kademlia.TransportQUIC: `{"regions": ["internet"], "round_trip_ms": [[20]]}`,
	} {
		t.Run(transport, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			table, err := runCommand(t, "testdata/small.json", "--output", directory, "--systems", systemKademlia, "--set", "network="+network)
			if err != nil || !strings.Contains(table, "100.00%") {
				t.Fatalf("error=%v, table:\n%s", err, table)
			}
			var report struct {
				figures
				Options kademlia.Options
				Streams map[string]figures
			}
			if err := jsonfile.Read(filepath.Join(directory, systemKademlia, reportName), &report); err != nil {
				t.Fatal(err)
			}
			if report.Options.Transport != transport || report.CPUMillisPerLookup <= 0 || report.MaxPeerEgressMbitPerSecond <= 0 {
				t.Errorf("report=%+v", report)
			}
			// A sample of 50 holds all 10 providers, of which 2 are faulty.
			if share := report.Streams["returning"].AttackerShare.Sample; share != 0.2 {
				t.Errorf("attacker share=%v, expected 0.2", share)
			}
			if median := *report.Streams["first-time"].LatencyMillis.P50; transport == kademlia.TransportQUIC && median < 40 {
				t.Errorf("median=%v ms, expected at least a handshake and a request of 20 ms each", median)
			}
		})
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	for expected, argument := range map[string]string{
		"--output":        "--output=",
		`system="chord"`:  "--systems=chord",
		`transport="udp"`: "--kad-transport=udp",
		"emulated links":  "--kad-transport=tcp",
		"concurrency=-1":  "--kad-concurrency=-1",
		"only sample":     "--set=streams.0.operation=list",
	} {
		if _, err := runCommand(t, "../../scenarios/compare-wan.json", "--output", t.TempDir(), argument); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected it to contain %s", argument, err, expected)
		}
	}
}

func TestSaturationSearchApproachesLimit(t *testing.T) {
	// The modelled system has 32 cores, and uses one in the background and 2 ms per lookup.
	for _, limit := range []float64{0, 400, 1500, 6000, 15500} {
		best, err := findSaturation(1, 32, func(rateScale float64) (trial, error) {
			rate := 1000 * rateScale
			result := trial{rateScale: rateScale, figures: figures{LookupsPerSecond: rate, CompleteFraction: 1, CPUMillisPerLookup: 2 + 1000/rate}}
			if rate <= limit {
				result.LatencyMillis.P99 = new(10.0)
			}
			return result, nil
		})
		if (err != nil) != (limit == 0) || best.LookupsPerSecond > limit || best.LookupsPerSecond < 0.7*limit {
			t.Errorf("limit=%v: rate=%v, error=%v", limit, best.LookupsPerSecond, err)
		}
	}
}
